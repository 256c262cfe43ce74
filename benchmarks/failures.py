#!/usr/bin/env python3
"""The slowest 1% of the waits while machines fail in the rush or in the clearing, as a Markdown table.

Each case is one round of Tidewater on real processes, 60 ms apart at 1 Gbit/s, with real quotas. Waits for results
count from the scheduled close. It exits with 1 if a result is wrong, a node crashes or a run does not end.
"""
import argparse
import fnmatch
import json
import random
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import departures
from cases import APART, Case
from measure import ROOT, Refused, acceptance, count_lost, execute, make_workload

TWO_DOWN = "--fault kill:5,6@-25"
SPARE = f"--spares 1 {TWO_DOWN}"
# Seconds from the close. The bids are agreed after 0.2 s, and results come after 1.2 s.
MOMENTS = {"rush": -1, "clearing": 0.5}
# For each fault, its options, with the moment left open.
FAULTS = {
    "the log's leader and one more are killed": "--fault kill:leader@{0} --fault kill:3@{0}",
    "two down, a third's worker is killed": f"{SPARE} --fault kill:0.0@{{0}}",
    "two down, a third's worker hangs": f"{SPARE} --fault pause:0.0@{{0}}",
    "two down, a third restarts": f"{TWO_DOWN} --fault kill:0@{{0}}+1",
    "all seven restart": "--fault kill:all@{0}+1",
    "two down, a third's flushes take 4 s": f"{TWO_DOWN} --fault slow-disk:0@{{0}}",
}
HEAD = ["fault", "in the", "results, p99, s", "receipts, p99, s", "close moved, s", "bids lost that were due in time", "that had left in time", "players"]


def play(binaries: Path, workload: Path, faults: str, out: Path) -> list[str]:
    case = Case("lane", f"{APART} --real-quotas --choose-versions --patience 180 {faults}")
    options = (case.options or "").split()
    execute([binaries / "bulkhead-lab", "run", ROOT / "examples/lane.bh", workload, "--out", out, *options], "the run failed")
    acceptance("oracle.py", out / "agreed", out / "results.jsonl")
    report = json.loads((out / "report.json").read_text())
    if report["crashed"] or report["named"]:
        raise Refused(f"{report['crashed']} crashed, and {report['named']} were named")
    waits_ms = [report["close_to_result_ms"]["p99"], report["receipt_ms"]["p99"], report["close_moved_ms"]]
    if report["unsaved"]:
        print(f"{faults}: {departures.of_report(report)}", file=sys.stderr)
    lost = count_lost(case, workload, out / "agreed"), departures.rows_in(filter(departures.left_in_time, report["unsaved"]))
    return [*(f"{wait_ms / 1000:.1f}" for wait_ms in waits_ms), *map(str, lost), "fell behind" if report["players_fell_behind"] else "kept up"]


def read_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release", help="where bulkhead-lab has been built")
    parser.add_argument("--only", default="*", metavar="PATTERN", help="the cases whose 'FAULT, MOMENT' matches, as in '*restart*, rush'")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--traffic", default="", help="more arguments for generate.py, such as '--auctions 50'")
    parser.add_argument("--stagger", type=float, metavar="SECONDS", help="start each case so long after the last began, and not after it has ended")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep each run's files and logs there")
    return parser.parse_args()


def main() -> None:
    arguments = read_arguments()
    cases = [("none", "", "")]
    cases += [(fault, moment, options.format(at)) for fault, options in FAULTS.items() for moment, at in MOMENTS.items()]
    cases = [case for case in cases if fnmatch.fnmatch(f"{case[0]}, {case[1]}", arguments.only)]
    failures = []
    # Not in the system's folder for such things, which may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir=ROOT / "target") as scratch:
        workload = make_workload(Case("lane", APART), arguments.seed, Path(scratch), arguments.traffic)

        def row(number: int) -> list[str]:
            fault, moment, options = cases[number]
            # The longest cases come last in the table, and start first.
            time.sleep((arguments.stagger or 0) * (len(cases) - 1 - number))
            out = (arguments.keep or Path(scratch)) / f"run-{number}"
            try:
                return [fault, moment, *play(arguments.binaries.resolve(), workload, options, out)]
            except Refused as reason:
                failures.append(f"{fault}, {moment}: {reason}")
                return [fault, moment, "failed", *[""] * (len(HEAD) - 3)]
            finally:
                if not arguments.keep:
                    shutil.rmtree(out, ignore_errors=True)

        with ThreadPoolExecutor(len(cases) if arguments.stagger else 1) as pool:
            rows = list(pool.map(row, range(len(cases))))
    print(*failures, sep="\n", file=sys.stderr, flush=True)
    for cells in [HEAD, ["---"] * len(HEAD), *rows]:
        print(f"| {' | '.join(cells)} |")
    print(f"\nSeed {arguments.seed}.")
    sys.exit(1 if failures else 0)


if __name__ == "__main__":
    main()
