#!/usr/bin/env python3
"""Plays Region with two operators dead. Once bidding begins, the five workers that are left share a few cores.

It prints one line: how many sheets were signed and saved within 66 s, how many were sent again, and how many
clients saw the close move. With --finish the run goes on to its results, which the oracle checks.
"""
import argparse
import json
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import departures
from sampling import hold_to, threads

ROOT = Path(__file__).resolve().parent.parent
OPTIONS = "--window 60 --rtt-ms 60 --mbit 10000 --choose-versions --follow miles --fault kill:5 --fault kill:6"
COUNTED_S = 66
# Players write their histories at a low priority.
WRITING_S = 4
EVENT = re.compile(r'\{"at_us":(\d+),.*?"event":"(\w+)"')


def cores(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def children(process: int) -> Iterator[int]:
    for thread in threads(process):
        with suppress(OSError):
            yield from map(int, (thread / "children").read_text().split())


def starve_workers(run: int, allowed: range) -> None:
    for child in children(run):
        if b"\0worker\0" in Path(f"/proc/{child}/cmdline").read_bytes():
            hold_to(child, allowed)


def until_bidding(run: "subprocess.Popen[bytes]", log: Path) -> None:
    while not re.search(r"s  bidding$", log.read_text(), re.MULTILINE):
        if run.poll() is not None:
            raise SystemExit(f"the run has failed: {log.read_text()[-300:]}")
        time.sleep(0.1)


def count_events(out: Path, until_s: float) -> Counter[str]:
    counts: Counter[str] = Counter()
    for history in [out / "history.jsonl", *out.glob("disks/bidders/player-*.jsonl")]:
        with history.open() as lines:
            for line in lines:
                event = EVENT.match(line)
                if event and line.endswith("\n") and int(event[1]) <= until_s * 1e6:
                    counts[event[2]] += len(json.loads(line)["sheets"]) if event[2] == "resent" else 1
    return counts


def check(out: Path) -> str:
    oracle = ROOT / "verify/oracle/oracle.py"
    subprocess.run(["python3", "-B", oracle, out / "agreed", out / "results.jsonl"], check=True, capture_output=True)
    report = json.loads((out / "report.json").read_text())
    return f"right results after {report['close_to_result_ms']['p99'] / 1000:.1f} s. {departures.of_report(report)}"


def play(args: argparse.Namespace, scratch: Path) -> None:
    out = scratch / "out"
    log = scratch / "log"
    command = [args.lab, "run", ROOT / "examples/lane.bh", args.workload, "--out", out, *OPTIONS.split()]
    with log.open("w") as output:
        run = subprocess.Popen(command, stdout=output, stderr=output)
    try:
        until_bidding(run, log)
        began_s = time.time()
        starve_workers(run.pid, args.worker_cores)
        with suppress(subprocess.TimeoutExpired):
            run.wait(COUNTED_S + max(WRITING_S, args.finish))
    finally:
        if run.poll() is None:
            for process in [run.pid, *children(run.pid)]:
                with suppress(ProcessLookupError):
                    os.kill(process, signal.SIGKILL)
    ending = check(out) if run.wait() == 0 else "no results"
    counts = count_events(out, began_s + COUNTED_S)
    print(*(f"{name}={counts[name]}" for name in ["sent", "saved", "resent", "moved"]), ending)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path, help="of `nation.py --scale 0.1`, after `realtime.py`")
    parser.add_argument("--lab", type=Path, default=ROOT / "target/release/bulkhead-lab")
    parser.add_argument("--worker-cores", type=cores, default=cores("0-1"), metavar="N-N")
    parser.add_argument("--other-cores", type=cores, default=cores("2-7"), metavar="N-N")
    parser.add_argument("--finish", type=int, default=0, metavar="SECONDS", help="wait so much longer for the results")
    args = parser.parse_args()
    os.sched_setaffinity(0, args.other_cores)
    # Not in the system's folder for such things, which may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir=ROOT / "target", ignore_cleanup_errors=True) as scratch:
        play(args, Path(scratch))


if __name__ == "__main__":
    main()
