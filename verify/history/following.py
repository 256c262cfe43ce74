#!/usr/bin/env python3
"""Has a carrier follow one origin of `freight` through its agent, while the agent and the nodes are killed.

In every round a shipper posts loads from three origins. The carrier has a standing bid with no limits, and bids by hand on
one load that it does not follow. It has no rival, so it wins whatever it bids on. What it is shown and what it wins are held
against the shipper's results.
"""
import csv
import json
import shutil
import sys
import tempfile
from collections.abc import Iterator
from datetime import datetime, timedelta, timezone
from pathlib import Path

from agents import OPERATORS, SAVED, Events, Json, Site, nodes, of_kind, site_parser
from faults import ROOT

SHIPPER = "shipper-0"
CARRIER = "carrier-0"
WORKERS = 2
# The first is never followed, and has the group's first auction.
ORIGINS = ["Seattle, WA", "Norfolk, VA", "Gary, IN"]
FOLLOWED_BY_ROUND = {1: ORIGINS[1], 2: ORIGINS[1], 3: ORIGINS[2], 4: ORIGINS[2]}
LOADS = 30
FIRST_OF_THE_GROUP = 0
BID_BY_HAND = len(ORIGINS)
PICKUP = (datetime.now(timezone.utc) + timedelta(days=2)).date().isoformat()
OFFER = {"linehaul": "100", "fuel": 0, "transit": 1, "trailer": "Van", "payload": 45_000, "available": PICKUP}
STANDING_BID = {"input": "offers", "value": OFFER, "limits": {}, "expires": "2999-01-01T00:00:00Z", "wins_max": 1_000}


def save(site: Site, party: str, method: str, path: str, body: Json) -> None:
    code, answer = site.ask(party, method, path, body)
    if code != SAVED:
        raise RuntimeError(f"{party} got {code} for {path}: {answer}")


def post_loads(site: Site, round_: int) -> None:
    rest = {"destination": "Reno, NV", "distance": 100, "pickup": PICKUP, "equipment": "Van", "weight": 1_000}
    inputs = {"terms": {"reserve": "900", "max_transit": 9}}
    postings = [
        {"reference": round_ * LOADS + index, "parameters": {"origin": ORIGINS[index % len(ORIGINS)], **rest}, "inputs": inputs}
        for index in range(LOADS)
    ]
    save(site, SHIPPER, "POST", f"loads?first_round={round_}", postings)


def open_the_market(site: Site) -> None:
    site.found(WORKERS)
    site.bulkhead("admin", "deploy", ROOT / "examples/freight.bh", "--shards", WORKERS)
    init = ["init", "--cluster", "cluster.toml", "--deployment", "freight"]
    with open(site.folder / "parties.csv", "w", newline="") as file:
        csv.writer(file).writerows([("party", "key"), *((party, site.bulkhead("bidder", party, *init)) for party in (SHIPPER, CARRIER))])
    site.bulkhead("admin", "admit", "freight", "--file", "parties.csv")
    site.bulkhead("admin", "limit", "freight", SHIPPER, "--postings", LOADS)
    for party in SHIPPER, CARRIER:
        site.start(party)
        site.window(party, 0)


def play_round(site: Site, round_: int, origin: str) -> None:
    site.window(SHIPPER, round_)
    if round_ % 2 == 0:
        site.strike(0, "kill", [CARRIER, *nodes(*OPERATORS, workers=WORKERS)], 1)
    site.window(CARRIER, round_)
    site.until(CARRIER, f"rounds/{round_}/auctions", bool)
    site.until(CARRIER, f"rounds/{round_}/bids", lambda bids: bids and all(bid["status"] == "saved" for bid in bids))
    save(site, CARRIER, "PUT", f"rounds/{round_}/bids/offers/{BID_BY_HAND}/0", OFFER)
    shown = [each["auction"] for each in site.until(CARRIER, f"rounds/{round_}/auctions")]
    save(site, CARRIER, "PUT", f"rounds/{round_}/bids/fleet/{FIRST_OF_THE_GROUP}/0", {"trucks": LOADS})
    post_loads(site, round_ + 1)
    following = FOLLOWED_BY_ROUND.get(round_ + 1, origin)
    # The standing bid must see each round under one origin alone.
    if following != origin:
        save(site, CARRIER, "PUT", "following", {"origin": ["Nowhere"]})
    site.bulkhead("admin", "close", "freight", "--round", round_)
    (stage,) = site.until(SHIPPER, f"rounds/{round_}/results", bool)
    if following != origin:
        save(site, CARRIER, "PUT", "following", {"origin": [following]})
    site.note("round", round=round_, origin=origin, shown=shown, results=stage["auctions"])


def record(site: Site) -> None:
    try:
        open_the_market(site)
        save(site, CARRIER, "PUT", "following", {"origin": [FOLLOWED_BY_ROUND[1]]})
        save(site, CARRIER, "PUT", "standing-bids/all?unmatched=true", STANDING_BID)
        post_loads(site, 1)
        site.bulkhead("admin", "close", "freight", "--round", 0)
        for round_, origin in FOLLOWED_BY_ROUND.items():
            play_round(site, round_, origin)
    finally:
        site.down()
        (site.folder / "agents.jsonl").write_text("".join(json.dumps(event) + "\n" for event in site.events))


def breaches(events: Events) -> Iterator[str]:
    for event in of_kind(events, "round"):
        round_, results = event["round"], event["results"]
        if len(results) != LOADS:
            yield f"round {round_} had {len(results)} loads"
        wanted = {each["auction"] for each in results if each["parameters"]["origin"] == event["origin"]} | {BID_BY_HAND}
        won = {each["auction"] for each in results if each["private"]["winner"] == CARRIER}
        if event["shown"] != sorted(wanted | {FIRST_OF_THE_GROUP}):
            yield f"in round {round_} it was shown {event['shown']}"
        if won - wanted:
            yield f"in round {round_} its standing bid won {sorted(won - wanted)}, which it does not follow"
        if wanted - won:
            yield f"in round {round_} it did not win {sorted(wanted - won)}"


def main() -> int:
    options = site_parser(__doc__, 17900).parse_args()
    site = Site(Path(tempfile.mkdtemp(prefix="bulkhead-following-")), options)
    print(f"recording in {site.folder}", flush=True)
    record(site)
    found = list(breaches(site.events))
    print("BROKEN" if found else "ok    ", f"following: {len(FOLLOWED_BY_ROUND)} rounds", *(f"\n    {breach}" for breach in found))
    if not found:
        shutil.rmtree(site.folder)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
