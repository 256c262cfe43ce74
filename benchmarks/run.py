#!/usr/bin/env python3
"""Runs the benchmark, checks every result against the oracle, and redraws the chart in docs/performance.md.

Each run appends one line to the results file, and the table and the chart show all the lines in it.
A run that does not count is noted with the reason, gives no figures, and makes the exit code 1.
"""
import argparse
import fnmatch
import json
import random
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import chart
import rivals
from cases import CASES
from measure import ROOT, STEPS, Refused, System, Unsupported, measure

FIGURES = ["result_ms", *(f"{step}_ms" for step in STEPS), "receipt_ms", "sheet_ms", "lag_ms"]
FIGURES += ["exchanges", "products_m", "cpu_s", "idle_cpu_ms", "sent_mb", "rss_mb", "unsaved"]


def matching_cases(pattern):
    names = fnmatch.filter(CASES, pattern)
    if not names:
        raise argparse.ArgumentTypeError(f"no case is called {pattern}")
    return names


def read_arguments():
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"cases: {' '.join(CASES)}")
    parser.add_argument("--cases", nargs="*", type=matching_cases, default=[list(CASES)], metavar="CASE", help="names, or patterns like '60ms-5x-*'")
    parser.add_argument("--once", action="store_true", help="run each case once, write no file, and end with a short line for each")
    parser.add_argument("--repeats", type=int, default=3, help="runs of each case, each on a new seed (default: 3)")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="the first run's seed")
    parser.add_argument("--checkout", type=Path, default=ROOT, help="the Bulkhead to build and measure")
    parser.add_argument("--binaries", type=Path, help="a folder with that checkout's programs, if they are built already")
    parser.add_argument("--baseline", type=Path, help="a checkout of the baseline, to alternate with")
    parser.add_argument("--older", type=Path, action="append", default=[], help="another checkout to alternate with, named after its folder")
    parser.add_argument("--traffic", default="", help="with --once, more arguments for generate.py, such as '--auctions 50'")
    parser.add_argument("--mp-spdz", type=Path, help="an MP-SPDZ with sy-shamir-party.x built; see README.md")
    parser.add_argument("--mpyc", type=Path, help="a Python that has mpyc and numpy")
    parser.add_argument("--results", type=Path, default=ROOT / "benchmarks" / "results.jsonl")
    parser.add_argument("--keep", action="store_true", help="add to the results file instead of starting it anew")
    parser.add_argument("--chart", type=Path, default=ROOT / "docs" / "benchmark.svg")
    args = parser.parse_args()
    if args.traffic and not args.once:
        parser.error("--traffic makes other cases than those in the results file, so it needs --once")
    args.cases = list(dict.fromkeys(name for names in args.cases for name in names))
    return args


def build(name, checkout):
    subprocess.run(["cargo", "build", "--release", "--quiet"], cwd=checkout, check=True)
    return System(name, checkout.resolve(), checkout.resolve() / "target" / "release")


def prepare_systems(args):
    if not args.cases:
        return []
    systems = [build("baseline", args.baseline)] if args.baseline else []
    systems += [build(checkout.resolve().name, checkout) for checkout in args.older]
    if args.binaries:
        return [*systems, System("bulkhead", args.checkout.resolve(), args.binaries.resolve())]
    return [*systems, build("bulkhead", args.checkout)]


def play(args, systems, seed):
    """Yields a line of the results file for each case and system."""
    # Not in the system's folder for such things, which may be in memory, where a sync costs nothing.
    target = args.checkout.resolve() / "target"
    target.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=target) as scratch:
        for case in args.cases:
            for system in systems:
                try:
                    figures = measure(system, CASES[case], seed, Path(scratch), args.traffic)
                except Refused as reason:
                    figures = {"refused": str(reason)}
                except Unsupported as reason:
                    figures = {"skipped": str(reason)}
                yield {"system": system.name, "case": case, "seed": seed} | figures
    if args.mp_spdz:
        yield {"system": "mp-spdz", "case": "flat-out", "seed": None} | rivals.mp_spdz(args.mp_spdz.resolve())
    if args.mpyc:
        yield {"system": "mpyc", "case": "300-auctions", "seed": None} | rivals.mpyc(args.mpyc, auctions=300)


def short(line):
    words = [line["system"], line["case"], f"seed={line['seed']}"]
    words += [f"{name}={line[name]:g}" for name in FIGURES if name in line]
    words += [f"({note})" for note in line.get("notes", [])]
    words += [f"{fate.upper()}: {line[fate].splitlines()[-1][-150:]}" for fate in ["refused", "skipped"] if fate in line]
    return " ".join(words)


def summarise(path):
    """For each system and case, each figure's values over its runs."""
    runs = defaultdict(lambda: defaultdict(list))
    for line in map(json.loads, path.read_text().splitlines()):
        for figure in line.keys() & {*FIGURES, "refused", "notes"}:
            runs[line["system"], line["case"]][figure].append(line[figure])
    return runs


def table(runs):
    def cell(values):
        spread = f" ({min(values):g} to {max(values):g})" if len(set(values)) > 1 else ""
        return f"{statistics.median(values):g}{spread}" if values else ""

    head = ["system", "case", "runs", "refused", *FIGURES, "notes"]
    rows = [head, ["---"] * len(head)]
    for (system, case), figures in runs.items():
        counts = [str(len(figures["result_ms"])), str(len(figures["refused"]))]
        notes = sorted({note for notes in figures["notes"] for note in notes})
        rows.append([system, case, *counts, *(cell(figures[name]) for name in FIGURES), "; ".join(notes)])
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def main():
    args = read_arguments()
    systems = prepare_systems(args)
    if not args.once and not args.keep:
        args.results.write_text("")
    lines = []
    for seed in range(args.seed, args.seed + (1 if args.once else args.repeats)):
        for line in play(args, systems, seed):
            lines.append(line)
            print(json.dumps(line), file=sys.stderr, flush=True)
            if not args.once:
                with args.results.open("a") as results:
                    print(json.dumps(line), file=results)

    if args.once:
        print("\n".join(map(short, lines)))
    else:
        runs = summarise(args.results)
        args.chart.write_text(chart.draw(runs))
        print(table(runs))
    sys.exit(1 if any("refused" in line for line in lines) else 0)


if __name__ == "__main__":
    main()
