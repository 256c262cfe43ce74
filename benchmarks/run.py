#!/usr/bin/env python3
"""Runs the benchmark, checks every result against the oracle, and redraws the README's chart.

Each run appends one line to the results file, and the table and the chart show all the lines in it.
"""
import argparse
import json
import os
import random
import resource
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from datetime import datetime
from pathlib import Path

import chart
import rivals

ROOT = Path(__file__).resolve().parent.parent
WINDOW = "--window 60"
DEAD = "--fault kill:leader@0 --fault kill:3"
SLOW = "--fault slow:0 --fault slow:1"
LYING = "--fault lie:0 --fault lie:4"
FAR = "--rtt-ms 60 --mbit 1000"

# name: (rule, arguments of generate.py, arguments of bulkhead-lab run)
CASES = {
    "healthy": ("lane", "", WINDOW),
    "dead": ("lane", "", f"{WINDOW} {DEAD}"),
    "slow": ("lane", "", f"{WINDOW} {SLOW}"),
    "lying": ("lane", "", f"{WINDOW} {LYING}"),
    "flat-out": ("lane", "", ""),
    "5x-bids-dead": ("lane", "--bids 1000", f"{WINDOW} --cold {DEAD}"),
    "5x-bids-slow": ("lane", "--bids 1000", f"{WINDOW} --cold {SLOW}"),
    "5x-bids-lying": ("lane", "--bids 1000", f"{WINDOW} --cold {LYING}"),
    "5x-auctions-dead": ("lane", "--auctions 10000", f"{WINDOW} --cold {DEAD}"),
    "60ms-dead": ("lane", "", f"{WINDOW} {FAR} {DEAD}"),
    "60ms-5x-dead": ("lane", "--bids 1000", f"{WINDOW} {FAR} --cold {DEAD}"),
    "singly": ("lane", "", "--window 200 --singly"),
    "capacity": ("capacity", "", WINDOW),
    "market": ("market", "", WINDOW),
    "score": ("business/score", "", WINDOW),
    "20-rounds": ("lane", "--rounds 20", "--window 10"),
    "naive": ("lane", "", "--naive"),
    "60ms-naive": ("lane", "", f"--naive {FAR}"),
    "clear": ("lane", "", None),
}
STEPS = ["agreed", "computed", "published"]
FIGURES = ["result_ms", *(f"{step}_ms" for step in STEPS), "receipt_ms", "cpu_s", "sent_mb", "rss_mb", "unsaved"]


def python(script, *arguments):
    subprocess.run([sys.executable, "-B", ROOT / "acceptance" / script, *arguments], check=True, stdout=subprocess.DEVNULL)


def measure(case, checkout, seed, scratch):
    rule, generate, options = CASES[case]
    traffic, oracle = ("lane", "score_oracle.py") if case == "score" else (rule, "oracle.py")
    workload, out = scratch / "-".join([traffic, *generate.split()]), scratch / "out"
    program, binaries = checkout / "examples" / f"{rule}.bh", checkout / "target" / "release"
    if not workload.exists():
        python("generate.py", workload, "--rule", traffic, "--seed", str(seed), *generate.split())
    if options is None:
        return in_the_clear(binaries / "bulkhead", program, workload, scratch / "clear.jsonl")

    command = [binaries / "bulkhead-lab", "run", program, workload, "--out", out, *options.split()]
    logging = os.environ | {"BULKHEAD_LOG": "info,bulkhead_worker::shard=debug"}
    subprocess.run(command, check=True, env=logging, stdout=subprocess.DEVNULL, stderr=(scratch / "log").open("w"))
    python(oracle, out / "agreed", out / "results.jsonl")
    report = json.loads((out / "report.json").read_text())
    return {
        "result_ms": round(report["close_to_result_ms"]["p99"]),
        **steps(out),
        "receipt_ms": round(report["receipt_ms"]["p99"], 1),
        "cpu_s": round(report["operator_cpu_s"], 1),
        "sent_mb": round(report["operator_sent_bytes"] / 1e6),
        "rss_mb": round(report["operator_peak_rss_bytes"] / 1e6),
        "unsaved": report["bids_sent"] - report["bids_saved"],
    }


def steps(out):
    """How long after the first round's close the first worker took each step."""
    with (out / "history.jsonl").open() as history:
        close_s = json.loads(next(line for line in history if '"event":"closes"' in line))["close_us"] / 1e6
    lines = sorted(line for log in out.glob("disks/*/worker-*.log") for line in log.read_text().splitlines())
    firsts = {step: next((line for line in lines if f": {step} shard=" in line), None) for step in STEPS}
    times = {step: datetime.fromisoformat(f"{line[:26]}+00:00").timestamp() for step, line in firsts.items() if line}
    return {f"{step}_ms": round(1000 * (time_s - close_s)) for step, time_s in times.items()}


def in_the_clear(bulkhead, program, workload, results):
    """The central program, reading its workload included."""
    before, start = resource.getrusage(resource.RUSAGE_CHILDREN), time.monotonic()
    subprocess.run([bulkhead, "eval", program, workload], check=True, stdout=results.open("w"))
    figures = rivals.figures_since(before, start)
    python("oracle.py", workload, results)
    return figures


def summarise(path):
    """For each system and case, each figure's values over its runs."""
    runs = defaultdict(lambda: defaultdict(list))
    for line in map(json.loads, path.read_text().splitlines()):
        for figure in line.keys() & FIGURES:
            runs[line["system"], line["case"]][figure].append(line[figure])
    return runs


def table(runs):
    def cell(values):
        spread = f" ({min(values):g} to {max(values):g})" if len(set(values)) > 1 else ""
        return f"{statistics.median(values):g}{spread}" if values else ""

    rows = [["system", "case", "runs", *FIGURES], ["---"] * (3 + len(FIGURES))]
    for (system, case), figures in runs.items():
        rows.append([system, case, str(len(figures["result_ms"])), *(cell(figures[name]) for name in FIGURES)])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--cases", nargs="*", choices=CASES, default=list(CASES), metavar="CASE", help=", ".join(CASES))
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case, each on a new seed")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="the first run's seed")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="the Bulkhead to build and measure")
    parser.add_argument("--baseline", type=Path, help="a checkout of the baseline, to alternate with")
    parser.add_argument("--mp-spdz", type=Path, help="an MP-SPDZ with sy-shamir-party.x built; see README.md")
    parser.add_argument("--mpyc", type=Path, help="a Python that has mpyc and numpy")
    parser.add_argument("--results", type=Path, default=ROOT / "benchmarks" / "results.jsonl")
    parser.add_argument("--keep", action="store_true", help="add to the results file instead of starting it anew")
    parser.add_argument("--chart", type=Path, default=ROOT / "docs" / "benchmark.svg")
    args = parser.parse_args()

    checkouts = {"baseline": args.baseline, "bulkhead": args.checkout}
    checkouts = {system: path.resolve() for system, path in checkouts.items() if path and args.cases}
    for checkout in checkouts.values():
        subprocess.run(["cargo", "build", "--release", "--quiet"], cwd=checkout, check=True)

    with args.results.open("a" if args.keep else "w") as results:

        def note(system, case, seed, figures):
            line = json.dumps({"system": system, "case": case, "seed": seed} | figures)
            print(line, file=results, flush=True)
            print(line, file=sys.stderr)

        for seed in range(args.seed, args.seed + args.repeats):
            with tempfile.TemporaryDirectory(dir=ROOT / "target") as scratch:
                for case in args.cases:
                    for system, checkout in checkouts.items():
                        try:
                            note(system, case, seed, measure(case, checkout, seed, Path(scratch)))
                        except subprocess.CalledProcessError as error:
                            sys.exit(f"{error}\n{Path(scratch, 'log').read_text()[-1000:]}")
            if args.mp_spdz:
                note("mp-spdz", "flat-out", None, rivals.mp_spdz(args.mp_spdz.resolve()))
            if args.mpyc:
                note("mpyc", "300-auctions", None, rivals.mpyc(args.mpyc, auctions=300))

    runs = summarise(args.results)
    args.chart.write_text(chart.draw(runs))
    print(table(runs))


if __name__ == "__main__":
    main()
