#!/usr/bin/env python3
"""Shortens a workload's window in place, for a run in which the auctions are posted.

The last 30 s keep their pace. The first 10 s get no bids, since a posted auction is listed only once the round before is agreed.
All earlier bids are pressed into the time between. Unlike realtime.py, it holds one row in memory at a time.
"""
import argparse
import csv
import json
from pathlib import Path

RUSH_MS = 30_000
UNLISTED_MS = 10_000


def shortened(at_ms: int, old_ms: int, new_ms: int) -> int:
    if at_ms >= old_ms - RUSH_MS:
        return at_ms - old_ms + new_ms
    return UNLISTED_MS + at_ms * (new_ms - RUSH_MS - UNLISTED_MS) // (old_ms - RUSH_MS)


def shorten_table(path: Path, old_ms: int, new_ms: int) -> None:
    copy = path.with_suffix(".new")
    with path.open(newline="") as source, copy.open("w", newline="") as target:
        rows, writer = csv.reader(source), csv.writer(target, lineterminator="\n")
        head = next(rows)
        writer.writerow(head)
        column = head.index("at_ms")
        for row in rows:
            row[column] = str(shortened(int(row[column]), old_ms, new_ms))
            writer.writerow(row)
    copy.replace(path)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path)
    parser.add_argument("seconds", type=int)
    args = parser.parse_args()
    new_ms = 1000 * args.seconds
    if new_ms <= RUSH_MS + UNLISTED_MS:
        parser.error("that leaves no time before the rush")
    description = args.workload / "workload.json"
    about = json.loads(description.read_text())
    for path in sorted(args.workload.glob("*.csv")):
        if path.name != "auctions.csv":
            shorten_table(path, about["window_ms"], new_ms)
    description.write_text(json.dumps(about | {"window_ms": new_ms}) + "\n")


if __name__ == "__main__":
    main()
