#!/usr/bin/env python3
"""Workloads for examples/budget.bh, whose secret state belongs to a key, and that rule in the clear.

budget.py WORKLOAD prints the right results, as verify/oracle/oracle.py does for Tidewater's rules.
"""
import csv
import json
import random
import sys
from collections import defaultdict
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "oracle"))
import oracle  # noqa: E402

INPUTS = ["deposit", "offers"]
BUYER = "buyer-0"
# About the price of an offer, so that some budgets cover it and some do not.
DEPOSIT_MAX = 400_000
ROUND_WITHOUT_DEPOSITS = 2


def write_table(path, rows):
    with open(path, "w", newline="") as file:
        csv.writer(file, lineterminator="\n").writerows(rows)


def convert(folder, seed=0):
    """Turns a workload of `tender`, whose offers have the same form, into one of `budget`.

    Each round lists two thirds of the keys in a new order, so keys change their number and shard, and skip rounds.
    In one round the buyer sends nothing, and must still get its outputs.
    """
    rng = random.Random(seed)
    workload = json.loads((folder / "workload.json").read_text())
    workload["program"] = "budget"
    workload["roles"] = {"buyer": 1, "carrier": workload["roles"]["carrier"]}
    (folder / "workload.json").write_text(json.dumps(workload))
    size = (len((folder / "auctions.csv").read_text().splitlines()) - 1) // workload["rounds"]

    auctions = [["round", "auction", "order"]]
    deposits = [["round", "auction", "party", "slot", "version", "at_ms", "value"]]
    for round_ in range(workload["rounds"]):
        moments = [round(workload["window_ms"] * (1 - rng.uniform(0.05, 1) ** 2)) for _ in range(100)]
        for auction, key in enumerate(rng.sample(range(size * 3 // 2), size)):
            auctions.append([round_, auction, key])
            if round_ != ROUND_WITHOUT_DEPOSITS and rng.random() < 0.7:
                deposits.append([round_, auction, BUYER, 0, 1, rng.choice(moments), rng.randrange(DEPOSIT_MAX)])
    write_table(folder / "auctions.csv", auctions)
    write_table(folder / "deposit.csv", deposits)


def results(folder):
    deposits, _ = oracle.read_input(folder / "deposit.csv")
    offers, cheats = oracle.read_input(folder / "offers.csv")
    with open(folder / "auctions.csv", newline="") as file:
        keys = {(int(row["round"]), int(row["auction"])): row["order"] for row in csv.DictReader(file)}
    balances = defaultdict(int)
    for place, key in sorted(keys.items()):
        paid_in = sum(deposit.value for deposit in deposits.get(place, []))
        balances[key] = min(balances[key] + paid_in, oracle.U32_MAX)
        honest = [offer for offer in offers.get(place, []) if offer.party not in cheats[place]]
        best = min(honest, key=lambda offer: offer.price, default=None)
        winner = None
        private = {BUYER: {}}
        if best and best.price <= balances[key]:
            balances[key] -= best.price
            winner = best.party
            private = {BUYER: {"price": best.price}, winner: {"price": best.price}}
        private[BUYER]["left"] = balances[key]
        line = {"round": place[0], "auction": place[1], "outcome": "result"}
        yield line | {"public": {"winner": winner}, "private": private}


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    for result in results(Path(sys.argv[1])):
        print(json.dumps(result))
