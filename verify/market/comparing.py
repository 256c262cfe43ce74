"""Holds what the parties ordered, and what their folders tell them, against the public record."""

from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Any, NamedTuple

from exchange import Auction, Deal

# A lane is so many miles, and so references, wide.
LANE_MILES = 1000


class Standing(NamedTuple):
    carrier: str
    version: str
    lane: int

    def wins(self, deals: set[Deal]) -> int:
        return sum(self == (deal.carrier, deal.auction.version, deal.reference // LANE_MILES) for deal in deals)


@dataclass
class Orders:
    caps: dict[Standing, int] = field(default_factory=dict)
    # Which folder has said of a load that it ended without an award.
    ended: dict[int, str] = field(default_factory=dict)


class View(NamedTuple):
    """All that one folder tells."""

    party: str
    version: str
    awards: list[Any]
    events: list[Any]
    loads: list[Any]
    standing_bids: list[Any]


def deal_of(award: Any) -> Deal:
    auction = Auction(award["deployment"], award["round"], award["auction"])
    return Deal(auction, award["parameters"]["shipper"], award["parameters"]["miles"], award["outputs"]["winner"])


def broken_orders(orders: Orders, deals: set[Deal]) -> Iterator[str]:
    for reference, count in Counter(deal.reference for deal in deals).items():
        if count > 1:
            yield f"load {reference} is awarded {count} times"
        if reference in orders.ended:
            yield f"load {reference} is awarded, though {orders.ended[reference]}"
    for standing, cap in orders.caps.items():
        if standing.wins(deals) > cap:
            yield f"{standing} has won {standing.wins(deals)}, with a cap of {cap}"


def untruths(view: View, deals: set[Deal]) -> Iterator[str]:
    own = Counter(deal for deal in deals if view.party in (deal.shipper, deal.carrier))
    made = Counter(deal_of(it["data"]) for it in view.events if it["type"] == "award.made")
    for where, told in [("its awards", Counter(map(deal_of, view.awards))), ("its events", made)]:
        yield from (f"{where} lack {deal}" for deal in own - told)
        yield from (f"{where} wrongly have {deal}" for deal in told - own)
    for award in view.awards:
        if view.party == deal_of(award).shipper and award.get("reference") != deal_of(award).reference:
            yield f"{deal_of(award)} has the reference {award.get('reference')}"
    for load in view.loads:
        yield from untruths_of_load(load, view.events, deals)
    for bid in view.standing_bids:
        standing = Standing(view.party, view.version, bid["terms"]["limits"]["miles"]["min"] // LANE_MILES)
        if bid["won"] != standing.wins(deals):
            yield f"{standing} counts {bid['won']} wins, and has {standing.wins(deals)}"


def untruths_of_load(load: Any, events: list[Any], deals: set[Deal]) -> Iterator[str]:
    reference, state = load["reference"], load["state"]
    awarded_in = [deal.auction for deal in deals if deal.reference == reference]
    if (state == "awarded") != bool(awarded_in) or state == "unknown":
        yield f"load {reference} is {state}, and the record has it awarded in {awarded_in}"
    elif awarded_in and (load["run"]["round"], load["run"]["auction"]) not in [auction[1:] for auction in awarded_in]:
        yield f"load {reference} names the run {load['run']}, and was awarded in {awarded_in}"
    told = [event["type"] for event in events if event["type"].startswith("load.") and event["data"]["reference"] == reference]
    if state not in ("waiting", "open") and told[-1:] != [f"load.{state}"]:
        yield f"load {reference} is {state}, and its events are {told}"


def differing_keys(views: list[View]) -> Iterator[str]:
    """A receiver tells repeats by an event's key, so all of a party's folders must agree on it."""
    keys = {(view.party, deal_of(event["data"]), event["key"]) for view in views for event in view.events if event["type"] == "award.made"}
    counts = Counter((party, deal) for party, deal, _ in keys)
    yield from (f"the folders of {party} tell of {deal} under {count} keys" for (party, deal), count in counts.items() if count > 1)
