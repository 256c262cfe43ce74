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
    # By reference, which folder has called a load cancelled. Nobody says that it means to tender one again.
    cancelled: dict[int, str] = field(default_factory=dict)
    # The same for one that was called expired, by its id. Its reference may be posted again.
    expired: dict[int, str] = field(default_factory=dict)


class View(NamedTuple):
    """All that one folder tells."""

    party: str
    version: str
    awards: list[Any]
    events: list[Any]
    loads: list[Any]
    standing_bids: list[Any]


def miles_in(parameters: Any) -> Any:
    """`lane` and `freight` have two words for them."""
    return parameters["miles" if "miles" in parameters else "distance"]


def deal_of(award: Any) -> Deal:
    auction = Auction(award["deployment"], award["round"], award["auction"])
    return Deal(auction, award["parameters"]["shipper"], miles_in(award["parameters"]), award["outputs"]["winner"])


def broken_orders(orders: Orders, deals: set[Deal], loads: dict[Auction, int]) -> Iterator[str]:
    for deal in deals:
        if said := orders.expired.get(loads[deal.auction]):
            yield f"load {deal.reference} is awarded, though {said}"
    for reference, count in Counter(deal.reference for deal in deals).items():
        if count > 1:
            yield f"load {reference} is awarded {count} times"
        if reference in orders.cancelled:
            yield f"load {reference} is awarded, though {orders.cancelled[reference]}"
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
        if view.party == deal_of(award).shipper and award.get("reference") != str(deal_of(award).reference):
            yield f"{deal_of(award)} has the reference {award.get('reference')}"
    listed = {int(load["reference"]) for load in view.loads}
    yield from (f"its loads lack that of {deal}" for deal in own if view.party == deal.shipper and deal.reference not in listed)
    for load in view.loads:
        yield from untruths_of_load(load, view.events, deals)
    for bid in view.standing_bids:
        standing = Standing(view.party, view.version, miles_in(bid["terms"]["limits"])["min"] // LANE_MILES)
        if bid["won"] != standing.wins(deals):
            yield f"{standing} counts {bid['won']} wins, and has {standing.wins(deals)}"


def untruths_of_load(load: Any, events: list[Any], deals: set[Deal]) -> Iterator[str]:
    reference, state = int(load["reference"]), load["state"]
    awarded_in = [deal.auction for deal in deals if deal.reference == reference]
    if (state == "awarded") != bool(awarded_in) or state in ("unknown", "ran"):
        yield f"load {reference} is {state}, and the record has it awarded in {awarded_in}"
    elif awarded_in and (load["run"]["round"], load["run"]["auction"]) not in [auction[1:] for auction in awarded_in]:
        yield f"load {reference} names the run {load['run']}, and was awarded in {awarded_in}"
    told = [event["type"] for event in events if event["type"].startswith(("load.", "posting.")) and event["data"]["id"] == load["id"]]
    if state not in ("waiting", "open") and told != ["posting.refused" if state == "refused" else f"load.{state}"]:
        yield f"load {reference} is {state}, and its events are {told}"


def differing_keys(views: list[View]) -> Iterator[str]:
    """A receiver tells repeats by an event's key, and resumes by its id. So all of a party's folders must agree on both."""
    keys = {(view.party, deal_of(event["data"]), (event["id"], event["key"])) for view in views for event in view.events if event["type"] == "award.made"}
    counts = Counter((party, deal) for party, deal, _ in keys)
    yield from (f"the folders of {party} tell of {deal} under {count} keys" for (party, deal), count in counts.items() if count > 1)
