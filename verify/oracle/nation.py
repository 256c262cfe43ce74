#!/usr/bin/env python3
"""Writes a national spot market for `lane`, in the format of RULES.md.

At scale 1: 100,000 parties, 50,000 auctions, and about 10 million bids in a million sheets, 50,000 a second at the close.
"Region" is a tenth of that. The other options stretch one dimension alone, or skew the market further.
"""
import argparse
import csv
import json
import random
from collections.abc import Iterator
from itertools import accumulate
from pathlib import Path

from generate import INPUTS, PARAMETERS, WINDOW_MS, draw_fields

MARGIN_MS = 250
BROKERS, TRUCKERS, SHIPPERS, AUCTIONS = 400, 87_600, 12_000, 50_000
BROKER_BIDS, TRUCKER_BIDS = 170, 17  # the means for an auction
SHEETS_OF_A_BROKER = 200
CROWD = 0.6  # the share of truckers who bid on the one auction that everybody wants


def moment(rng: random.Random, late: float) -> int:
    """When a sheet is sent: the share `late` in the last 3 s, 30% in the 27 s before, and the rest at any time."""
    luck = rng.random()
    before = 3_000 if luck < late else 30_000 if luck < late + 0.3 else WINDOW_MS
    return rng.randrange(WINDOW_MS - before, WINDOW_MS - MARGIN_MS)


class Family:
    """Parties of one kind, a few of them far busier than the rest."""

    def __init__(self, rng: random.Random, parties: list[str], skew: float) -> None:
        self.rng = rng
        self.parties = parties
        self.busyness = list(accumulate((rank + 1) ** -skew for rank in range(len(parties))))

    def draw(self, count: int) -> list[str]:
        return self.rng.choices(self.parties, cum_weights=self.busyness, k=count)


def offers(rng: random.Random, senders: list[tuple[str, list[int]]], miles: int, late: float) -> Iterator[tuple[str, int, int, int, list[object]]]:
    """Yields (party, slot, version, at_ms, fields). One bid in twenty is amended later, and one in a hundred withdrawn."""
    slots: dict[str, int] = {}
    for party, times in senders:
        slot = slots[party] = slots.get(party, -1) + 1
        if slot > 255:
            continue
        first, second = rng.sample(times, 2) if times else (moment(rng, late), moment(rng, late))
        yield party, slot, 1, first, draw_fields(rng, "lane", "offers", miles, 0)
        luck = rng.random()
        if second > first and luck < 0.12:
            yield party, slot, 2, second, ["", "", ""] if luck < 0.02 else draw_fields(rng, "lane", "offers", miles, 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("out", type=Path)
    parser.add_argument("--scale", type=float, default=1, help="multiplies parties, auctions and bids")
    parser.add_argument("--burst", type=int, default=1, help="multiplies the last round's auctions")
    parser.add_argument("--parties", type=float, default=1, help="multiplies the truckers and shippers, who share the same bids")
    parser.add_argument("--auctions", type=float, default=1, help="multiplies the auctions, which share the same bids")
    parser.add_argument("--bids", type=float, default=1, help="multiplies the brokers' bids, on the same sheets")
    parser.add_argument("--crowd", type=int, help="how many truckers bid on the one auction that everybody wants")
    parser.add_argument("--whale", type=int, default=0, help="so many more bids come from one broker, the least busy")
    parser.add_argument("--late", type=float, default=0.1, help="the share of the sheets that come in the last 3 s")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=0)
    args = parser.parse_args()

    rng = random.Random(args.seed)
    broker_count = max(40, round(BROKERS * args.scale))
    counts = (TRUCKERS * args.parties, SHIPPERS * args.parties, AUCTIONS * args.auctions)
    trucker_count, shipper_count, auction_count = (max(2, round(count * args.scale)) for count in counts)
    carriers = [f"carrier-{number}" for number in range(broker_count + trucker_count)]
    rng.shuffle(carriers)
    brokers, truckers = Family(rng, carriers[:broker_count], 0.5), Family(rng, carriers[broker_count:], 0.3)
    shippers = Family(rng, [f"shipper-{number}" for number in range(shipper_count)], 0.7)

    args.out.mkdir(parents=True, exist_ok=True)
    roles = {"carrier": len(carriers), "shipper": shipper_count}
    about = {"program": "lane", "roles": roles, "rounds": args.rounds, "window_ms": WINDOW_MS}
    (args.out / "workload.json").write_text(json.dumps(about) + "\n")
    headers = {name: ["party", "slot", "version", "at_ms", *fields] for name, fields in INPUTS["lane"].items()}
    headers["auctions"] = PARAMETERS["lane"]
    files = {name: open(args.out / f"{name}.csv", "w", newline="") for name in headers}
    tables = {name: csv.writer(file, lineterminator="\n") for name, file in files.items()}
    for name, header in headers.items():
        tables[name].writerow(["round", "auction", *header])

    for round_ in range(args.rounds):
        times = {party: [moment(rng, args.late) for _ in range(SHEETS_OF_A_BROKER)] for party in brokers.parties}
        heat = [rng.lognormvariate(0, 0.8) for _ in range(auction_count * (args.burst if round_ == args.rounds - 1 else 1))]
        mean_heat, wanted = sum(heat) / len(heat), rng.randrange(len(heat))
        for auction, own_heat in enumerate(heat):
            miles, [shipper] = rng.randint(80, 2_800), shippers.draw(1)
            tables["auctions"].writerow([round_, auction, shipper, miles])
            tables["terms"].writerow([round_, auction, shipper, 0, 1, moment(rng, args.late), *draw_fields(rng, "lane", "terms", miles, 0)])
            small = truckers.draw(round(TRUCKER_BIDS * own_heat / mean_heat / args.auctions))
            if auction == wanted:
                small = rng.sample(truckers.parties, args.crowd or round(CROWD * trucker_count))
            large = brokers.draw(round(BROKER_BIDS * own_heat / mean_heat / args.auctions * args.bids))
            large += brokers.parties[-1:] * (args.whale // auction_count)
            senders = [(party, times[party]) for party in large] + [(party, []) for party in small]
            for *key, fields in offers(rng, senders, miles, args.late):
                tables["offers"].writerow([round_, auction, *key, *fields])
    for file in files.values():
        file.close()


if __name__ == "__main__":
    main()
