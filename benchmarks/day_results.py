"""Judges the results of `day.py` by the sheets that were saved, and not by those that were planned.

With `Traffic::price` in crates/lab/src/day, this is the rule `lane` once more, with nothing of the product's.
"""
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any, NamedTuple


class Heard(NamedTuple):
    reserve: int
    has_outputs: bool
    winner: str | None
    may_know_price: bool
    price: int | None


@dataclass
class Auction:
    # The carriers' lowest saved prices, rising. Only those up to the second lowest can matter.
    quotes: list[tuple[int, str]] = field(default_factory=list)
    # How many parties have read each form of its result.
    heard: Counter[Heard] = field(default_factory=Counter)

    def add_quote(self, carrier: str, price: int) -> None:
        quotes = sorted([*self.quotes, (price, carrier)])
        second, _ = quotes[:2][-1]
        self.quotes = [quote for quote in quotes if quote[0] <= second]

    def is_right(self, heard: Heard) -> bool:
        """The cheapest wins, and is paid the second price or the reserve. A lot chooses among equals.

        >>> auction = Auction([(700, "carrier-1"), (800, "carrier-2")])
        >>> [auction.is_right(Heard(900, True, winner, True, price)) for winner, price in [("carrier-1", 800), ("carrier-1", 700), ("carrier-2", 800)]]
        [True, False, False]
        >>> [auction.is_right(Heard(reserve, True, None, True, None)) for reserve in (699, 700)]
        [True, False]
        """
        prices = [price for price, _ in self.quotes]
        if not heard.has_outputs:
            return False
        if not prices or prices[0] > heard.reserve:
            return heard.winner is None and heard.price is None
        price = min([*prices[1:], heard.reserve]) if heard.may_know_price else None
        return (prices[0], heard.winner) in self.quotes and heard.price == price


class Results:
    def __init__(self) -> None:
        self.auctions: defaultdict[tuple[int, int], Auction] = defaultdict(Auction)

    def take_in(self, tally: dict[str, Any]) -> None:
        """A line of `bulkhead-lab day`. An auction's quotes and results come from many processes, in any order."""
        for auction, carrier, price in tally["quotes"]:
            self.auctions[tally["round"], auction].add_quote(carrier, price)
        for result in tally["results"]:
            heard = Heard(*(result[name] for name in Heard._fields))
            self.auctions[tally["round"], result["auction"]].heard[heard] += 1

    def judge(self) -> dict[str, int]:
        """How many of the results that the parties have read are right, and how many wrong."""
        counts = {"right": 0, "wrong": 0}
        for auction in self.auctions.values():
            for heard, count in auction.heard.items():
                counts["right" if auction.is_right(heard) else "wrong"] += count
        return counts
