#!/usr/bin/env python3
"""Adds bids that decide their auctions to a workload, timed to meet the close and the faults.

Of 400,000 generated bids about one in a hundred sets a winner or a price, so a cluster could lose a sheet and still
match the oracle. Each plant is a row whose loss changes a result: a winning bid, the replacement of a losing bid by
a winning one, or the withdrawal of a winning one. Half the auctions get one, and the rest are left as they were.
"""
import argparse
import csv
import json
import random
from pathlib import Path

SLOT = 255
U32_MAX = 2**32 - 1
# For each rule: the input to plant in, fields that win, and fields that lose.
PLANTS = {
    "lane": ("offers", [1, 0, 0], [U32_MAX, 0, 255]),
    "fleet": ("offers", [1, 0, 0], [U32_MAX, 0, 255]),
    "capacity": ("offers", [1, 255], [U32_MAX, 0]),
    "market": ("asks", [1, 255], [U32_MAX, 0]),
    "tender": ("offers", [1], [U32_MAX]),
}
# Seconds around a moment: sheets already in flight when it comes, and sheets that meet what follows.
SPREADS_S = [(-0.05, 0.01), (-0.5, 0.5), (-2, 2)]


def draw_moment(rng, round_, window_s, moments_s):
    """A share of the round's window: near one of the moments that fall in it, or in its closing rush."""
    nearby = [s - round_ * window_s for s in moments_s if -window_s <= s - round_ * window_s <= 0]
    if nearby and rng.random() < 0.6:
        from_close_s = rng.choice(nearby) + rng.uniform(*rng.choice(SPREADS_S))
    else:
        from_close_s = -rng.uniform(0, rng.choice([0.05, 1, 2]))
    return min(max(1 + from_close_s / window_s, 0), 1)


def plant(folder, window_s, moments_s=(), seed=0):
    """Appends the plants to the workload, and returns the deciding row of each."""
    rng = random.Random(seed)
    workload = json.loads((folder / "workload.json").read_text())
    name, winning, losing = PLANTS[workload["program"]]
    withdrawn = [""] * len(winning)
    with open(folder / "auctions.csv", newline="") as file:
        auctions = [(int(row["round"]), int(row["auction"])) for row in csv.DictReader(file)]
    with open(folder / f"{name}.csv", newline="") as file:
        taken = {tuple(row[:3]) for row in csv.reader(file) if row[3] == str(SLOT)}

    rows, deciding = [], []
    for round_, auction in auctions[::2]:
        carriers = [f"carrier-{number}" for number in range(workload["roles"]["carrier"])]
        party = rng.choice([carrier for carrier in carriers if (str(round_), str(auction), carrier) not in taken])
        at_ms = max(1, round(draw_moment(rng, round_, window_s, moments_s) * (workload["window_ms"] - 1)))
        before, after = rng.choice([(None, winning), (None, winning), (losing, winning), (winning, withdrawn)])
        if before:
            rows.append([round_, auction, party, SLOT, 1, rng.randrange(at_ms // 2 + 1), *before])
        deciding.append([round_, auction, party, SLOT, 2, at_ms, *after])
    with open(folder / f"{name}.csv", "a", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows + deciding)
    return deciding


def flood(folder, seed=0):
    """Fills every slot of every party in auction 1 of a `market`, which has no plant."""
    rng = random.Random(seed)
    roles = json.loads((folder / "workload.json").read_text())["roles"]
    for name, role in ("asks", "carrier"), ("bids", "shipper"):
        with open(folder / f"{name}.csv", "a", newline="") as file:
            csv.writer(file, lineterminator="\n").writerows(
                [0, 1, f"{role}-{number}", slot, 3, 0, rng.randrange(10**6), rng.randint(1, 12)]
                for number in range(roles[role])
                for slot in range(SLOT + 1)
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("workload", type=Path, help="changed in place")
    parser.add_argument("--window", type=float, required=True, help="the --window that it will be run with")
    parser.add_argument("--at", type=float, nargs="*", default=[], help="moments, in seconds from the first close")
    parser.add_argument("--seed", type=int, default=0, help="same seed, same plants")
    arguments = parser.parse_args()
    print(f"planted {len(plant(arguments.workload, arguments.window, arguments.at, arguments.seed))} bids")


if __name__ == "__main__":
    main()
