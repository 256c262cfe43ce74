#!/usr/bin/env python3
"""Plays a schedule of faults.py, and says who had the cores in each closing rush and why sheets were late.

It judges nothing. Use it to find out why a run has broken `timely`. Whatever follows `--` goes to `bulkhead-lab run`.
"""
import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

import faults

SAMPLE_S = 0.1
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
# When a sample was taken, and the CPU-seconds so far of the `worker`s, the `control` nodes and the `client`s.
Sample = tuple[float, dict[str, float]]


def family(process: int) -> list[int]:
    """A process and all that descend from it."""
    found = [process]
    for children in Path(f"/proc/{process}/task").glob("*/children"):
        with contextlib.suppress(OSError):
            for child in children.read_text().split():
                found += family(int(child))
    return found


def watch(run: subprocess.Popen[bytes], client_cores: set[int]) -> list[Sample]:
    samples: list[Sample] = []
    roles: dict[int, str] = {}
    spent: dict[int, float] = {}
    while run.poll() is None:
        if len(samples) % 10 == 0:
            for process in family(run.pid):
                with contextlib.suppress(OSError):
                    words = Path(f"/proc/{process}/cmdline").read_text().split("\0")
                    roles[process] = next((role for role in ("worker", "control") if role in words[1:2]), "client")
                    if client_cores:
                        cores = client_cores if roles[process] == "client" else os.sched_getaffinity(0) - client_cores
                        for thread in os.listdir(f"/proc/{process}/task"):
                            os.sched_setaffinity(int(thread), cores)
        totals: dict[str, float] = defaultdict(float)
        for process, role in roles.items():
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process}/stat").read_text().rpartition(")")[2].split()
                spent[process] = (int(fields[11]) + int(fields[12])) / TICKS_A_SECOND
            totals[role] += spent.get(process, 0)
        samples.append((time.time(), totals))
        time.sleep(SAMPLE_S)
    return samples


def busy_cores(samples: list[Sample], start: float, end: float) -> str:
    (first, before), *_, (last, after) = [sample for sample in samples if start - SAMPLE_S <= sample[0] <= end + SAMPLE_S]
    return "/".join(f"{(after[role] - before[role]) / (last - first):.1f}" for role in ("worker", "control", "client"))


def milliseconds(spans_us: list[int]) -> str:
    """The median and the 99th percentile."""
    return "/".join(str(sorted(spans_us)[int(part * len(spans_us))] // 1000) for part in (0.5, 0.99)) if spans_us else "none"


def report(history: Path, samples: list[Sample]) -> None:
    closes: dict[int, int] = {}
    sheets: dict[str, dict[str, Any]] = defaultdict(dict)
    results: dict[int, list[int]] = defaultdict(list)
    repeats = 0
    with open(history) as lines:
        for event in map(json.loads, lines):
            if event["event"] == "closes":
                closes[event["round"]] = event["close_us"]
            elif event["event"] in ("placed", "sent", "saved"):
                sheets[event["sheet"]].setdefault(event["event"], event)
            elif event["event"] == "published":
                results[event["round"]].append(event["at_us"])
            elif event["event"] == "resent":
                repeats += len(event["sheets"])
    for number, close_us in sorted(closes.items()):
        of_round = [sheet for sheet in sheets.values() if "placed" in sheet and sheet.get("sent", {}).get("round") == number]
        last = [sheet for sheet in of_round if sheet["placed"]["due_us"] > close_us - 10**6]
        late = sum("saved" not in sheet for sheet in of_round)
        lags = [sheet["sent"]["at_us"] - sheet["placed"]["due_us"] for sheet in last]
        waits = [sheet["saved"]["at_us"] - sheet["sent"]["at_us"] for sheet in last if "saved" in sheet]
        close = close_us / 1e6
        print(
            f"round {number}: late {late} of {len(of_round)}; last second: {len(last)} due, sent after {milliseconds(lags)} ms, "
            f"saved after {milliseconds(waits)} ms, cores {busy_cores(samples, close - 1, close)}; before: {busy_cores(samples, close - 4, close - 1)}; "
            f"results after {milliseconds([at_us - close_us for at_us in results[number]])} ms"
        )
    print(f"{repeats} repeats")


def main() -> None:
    schedules = {schedule.name: schedule for schedule in faults.SCHEDULES}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("schedule", choices=[name for name, schedule in schedules.items() if schedule.window_s], metavar="SCHEDULE")
    parser.add_argument("--checkout", type=Path, default=faults.ROOT, help="whose release build and rule to run")
    parser.add_argument("--client-cores", type=int, default=0, help="give the clients so many cores, and the nodes the rest")
    words = sys.argv[1:]
    end = words.index("--") if "--" in words else len(words)
    arguments = parser.parse_args(words[:end])
    schedule = schedules[arguments.schedule]
    with tempfile.TemporaryDirectory() as name:
        workload, out = Path(name, "workload"), Path(name, "out")
        faults.write_workload(schedule, workload, False)
        command = [arguments.checkout / "target/release/bulkhead-lab", "run", arguments.checkout / f"examples/{schedule.rule}.bh", workload]
        command += ["--out", out, "--window", str(schedule.window_s), "--patience", str(faults.PATIENCE_S), *schedule.options.split()]
        command += [f"--fault={fault}" for fault in schedule.faults.split()] + words[end + 1 :]
        with open(Path(name, "log"), "w") as log:
            run = subprocess.Popen(command, stdout=log, stderr=log)
        samples = watch(run, set(sorted(os.sched_getaffinity(0))[: arguments.client_cores]))
        if run.returncode:
            print(f"the run failed: {Path(name, 'log').read_text()[-300:]}")
        report(out / "history.jsonl", samples)


if __name__ == "__main__":
    main()
