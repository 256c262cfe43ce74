#!/usr/bin/env python3
"""What a later round of `lane` costs seven healthy operators, at Tidewater's real pace. It reads /proc, so it needs Linux.

It plays some rounds, checks them as run.py does, and counts processor time from each round's results to the next's.
The first includes the start and the handshakes, and the second fills the reserve of triples for a burst.
Clients choose their own versions, if the checkout can have them do so. Run it under taskset to play two checkouts side by side.
"""
import argparse
import json
import subprocess
import sys
import tempfile
from itertools import pairwise
from pathlib import Path

from cases import Case
from idle import cpu_s_of_nodes
from measure import ROOT, Refused, System, check, make_workload


def play(system: System, case: Case, seed: int, scratch: Path) -> dict[str, list[float]]:
    workload = make_workload(case, seed, scratch, "")
    out = scratch / "out"
    options = (case.options or "").split()
    command = [str(word) for word in (system.binaries / "bulkhead", "run", system.checkout / "examples/lane.bh", workload, "--out", out)]
    at_results: list[float] = [0]
    said = ""
    with subprocess.Popen([*command, *options], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as run:
        for line in run.stderr or []:
            said += line
            if line.endswith(" results\n"):
                at_results.append(cpu_s_of_nodes(out))
    if run.returncode != 0:
        raise Refused(said[-600:])
    report = json.loads((out / "report.json").read_text())
    check(case, options, workload, out, report)
    return {
        "cpu_s": [round(end - start, 1) for start, end in pairwise(at_results)],
        "result_ms": [round(played["close_to_result_ms"]["p99"]) for played in report["rounds"]],
        "receipt_ms": [round(played["receipt_ms"]["p99"]) for played in report["rounds"]],
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--checkout", type=lambda path: Path(path).resolve(), default=ROOT, help="whose release build to run")
    parser.add_argument("--window", type=int, default=600)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    system = System("bulkhead", arguments.checkout, arguments.checkout / "target/release")
    options = f"--window {arguments.window} --for-rtt-ms 60"
    if system.has("--choose-versions"):
        options += " --choose-versions"
    # Not in the system's folder for such things, which may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir=system.checkout / "target") as scratch:
        try:
            print(json.dumps(play(system, Case("lane", options, f"--rounds {arguments.rounds}"), arguments.seed, Path(scratch))))
        except Refused as reason:
            sys.exit(f"REFUSED: {reason}")


if __name__ == "__main__":
    main()
