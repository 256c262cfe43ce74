#!/usr/bin/env python3
"""Compares two compilers' circuits for every example, 60 ms apart at 1 Gbit/s: exchanges, opened bits and products.

The figures are those of `bulkhead explain`, which runs a sample of a round in the clear and scales it up.
"""
import argparse
import json
import statistics
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FIGURES = ["exchanges", "opened bits", "products"]


def cost(bulkhead, program, size):
    """None if this compiler refuses the program, or cannot estimate it."""
    command = [bulkhead, "explain", program, "--json", "--for-rtt-ms", "60", "--for-mbit", "1000", *size]
    done = subprocess.run(command, capture_output=True, text=True)
    explanation = json.loads(done.stdout) if done.returncode == 0 else {}
    counts = explanation.get("cost")
    if not counts:
        return None
    opened_bits = counts.get("opened_bits")
    if opened_bits is None:
        # An older compiler gives only bytes: to each peer, one bit for each triple and one for each opened bit.
        peers = 3 if "of the 4 operators" in explanation["assumption"] else 6
        opened_bits = counts["sent_bytes"] * 8 // peers - counts["and_gates"]
    return [counts["depth"], opened_bits, counts["and_gates"]]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path, help="the older `bulkhead`")
    parser.add_argument("programs", type=Path, nargs="*", help="default: all in examples/ and benchmarks/rules/")
    parser.add_argument("--new", type=Path, default=ROOT / "target" / "release" / "bulkhead")
    parser.add_argument("--old-examples", type=Path, help="the older examples/, for those whose syntax has changed since")
    parser.add_argument("--auctions", type=int, default=2000, help="in a round")
    parser.add_argument("--bids", type=int, default=200, help="in a mean auction")
    args = parser.parse_args()
    size = ["--auctions", str(args.auctions), "--bids", str(args.bids)]

    print(f"| program | {' | '.join(f'{name}, old | new' for name in FIGURES)} |")
    print("| --- " * 7 + "|")
    pairs = []
    for program in args.programs or sorted((ROOT / "examples").rglob("*.bh")) + sorted((ROOT / "benchmarks" / "rules").glob("*.bh")):
        old = cost(args.old, program, size)
        if not old and args.old_examples:
            old = next((cost(args.old, earlier, size) for earlier in args.old_examples.rglob(program.name)), None)
        new = cost(args.new, program, size)
        if not old or not new:
            print(f"| {program.stem} | no estimate from the {'new' if old else 'old'} compiler | | | | | |")
            continue
        print(f"| {program.stem} | {' | '.join(f'{before:,} | {after:,}' for before, after in zip(old, new))} |")
        pairs.append((old, new))

    print()
    for index, name in enumerate(FIGURES):
        # A program that computes nothing on shares has no ratio.
        ratios = [old[index] / new[index] for old, new in pairs if old[index] and new[index]]
        if ratios:
            print(f"{name}: the median of old / new is {statistics.median(ratios):.2f}, over {len(ratios)} programs")


if __name__ == "__main__":
    main()
