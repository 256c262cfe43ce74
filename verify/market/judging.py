"""Holds a storm's logbook against the promises of verify/promises.md. It was written from the manual and the two rules' sources alone."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from account import LATE, SAVED, SLACK_S, Account, Run, Value, cents_of, fate_of
from comparing import Orders, Standing, View, broken_orders, differing_keys, untruths
from exchange import Auction, Deal
from logbook import Line, Lines

TIMELY_S = 1
AWARDS_MIN = 20
# A carrier's cents, its name and whether it confirms.
Offer = tuple[int, str, bool]


class Verdict(NamedTuple):
    summary: str
    breaches: list[str]
    slow: list[str]


def central(offers: list[Offer], reserve: int, must_confirm: bool) -> Line:
    """freight.bh and freight_confirmed.bh, for offers that all suit, with no tie and trucks enough."""
    ranking = sorted(offer for offer in offers if offer[0] <= reserve)
    prices = [cents for cents, _, _ in ranking[1:]] + [reserve]
    names = [name for _, name, _ in ranking] + [None, None]
    place = next((place for place, (_, _, confirms) in enumerate(ranking[:2]) if confirms or not must_confirm), None)
    deal: Line = {"winner": None, "price": None} if place is None else {"winner": names[place], "price": prices[place]}
    return deal | ({"offered": names[0]} if must_confirm else {"backup": names[1]})


def told(run: Run) -> Line:
    last = run.outputs[-1]
    deal = {"winner": last["winner"], "price": last.get("price") and cents_of(last["price"])}
    return deal | ({"offered": run.outputs[0]["offered"]} if len(run.outputs) > 1 else {"backup": (last.get("backup") or {}).get("carrier")})


def possible_offers(account: Account, run: Run, carrier: str) -> set[Offer | None]:
    def counting(input_: str, stage: int) -> set[Value]:
        values = account.standing_bids(carrier, run, input_)
        if values == {None}:
            values = account.bids((carrier, run.round, input_, run.auction))
        if values == {None}:
            return values
        # An agent bids only where it is invited, and `wrong_listings` checks where that is.
        is_barred = account.is_suspended(carrier, run.round, stage) if True in account.is_invited(carrier, run.round, run.reference) else {True}
        return {None if barred else value for value in values for barred in is_barred}

    cases = itertools.product(counting("offers", 0), counting("confirm", 1), account.bids((carrier, run.round, "fleet", 0)))
    return {(cents, carrier, bool(answer)) if cents and trucks != 0 else None for cents, answer, trucks in cases}


def possible_results(account: Account, run: Run) -> list[Line]:
    carriers = [possible_offers(account, run, party) for party in account.folders if party.startswith("carrier")]
    results: list[Line] = []
    for reserve, offers in itertools.product(account.reserves(run), itertools.product(*carriers)):
        if (result := central([it for it in offers if it], reserve, account.last_stage == 1)) not in results:
            results.append(result)
    return results


def wrong_results(account: Account) -> Iterator[str]:
    """P6, P20, P64, P226, P350, P353, P360 and P361."""
    for run in account.runs:
        if told(run) not in (possible := possible_results(account, run)):
            yield f"auction {run.auction} of round {run.round} (load {run.reference}) gave {told(run)}, and not one of {possible[:4]}"


def lost_sheets(account: Account) -> Iterator[str]:
    """P2 and P17."""
    agreed = {sheet for record in account.lines["record"] for sheet in record["sheets"]}
    for line in account.lines["sheets"]:
        for sheet in line["sheets"]:
            if (sheet["status"], sheet["sheet"] in agreed) in (("saved", False), ("refused", True)):
                yield f"{line['folder']} calls sheet {sheet['sheet'][:16]} of round {line['round']} {sheet['status']}, against the record"


def differing_results(account: Account) -> Iterator[str]:
    """P3, P4, P7, P10, P30 and P351: one head for each window, and each party is told its own part of one result."""
    heads = defaultdict(set)
    runs = {run[:2]: run for run in account.runs}
    for line in account.lines["results"]:
        party, number = line["party"], line["round"]
        for stage in line["stages"]:
            heads[number, stage["stage"]].add(stage["proof"]["head"])
            if len(set(stage["proof"]["signers"])) < 5 or stage["lost"]:
                yield f"{line['folder']} has round {number} without five signers"
            for result in stage["auctions"]:
                if result["guilty"] or result["named"]:
                    yield f"auction {result['auction']} of round {number} names an honest party"
                if not result["parameters"]:
                    continue
                run = runs[number, result["auction"]]
                whole = run.outputs[stage["stage"]]
                if party != run.shipper and True not in account.is_invited(party, number, run.reference):
                    yield f"{line['folder']} has the result of load {run.reference} in round {number}, and was not invited"
                if party != run.shipper:
                    names = ["winner", "price", "transit"] * (whole.get("winner") == party) + [it for it in ("offered", "dropped") if whole.get(it) == party]
                    whole = {name: whole[name] for name in names}
                if (result["private"] or {}) != whole:
                    yield f"{line['folder']} was told {result['private']} of auction {run.auction} of round {number}, and not {whole}"
    yield from (f"window {window} has {len(all_)} heads" for window, all_ in heads.items() if len(all_) > 1)
    cheaters = {int(operator) for operator in account.lines["storm"][0]["cheats"]}
    yield from (f"honest operator {it} is named" for it in account.lines["named"][0]["operators"] if it not in cheaters)


def wrong_listings(account: Account) -> Iterator[str]:
    """P62, P351 and P352."""
    for listing in account.lines["listing"]:
        shown = dict(listing["shown"])
        for run in account.runs:
            if run.round != listing["round"]:
                continue
            is_shown = shown.pop(run.auction, None) == run.reference
            if is_shown not in account.is_invited(listing["party"], run.round, run.reference):
                yield f"{listing['folder']} was {'wrongly' if is_shown else 'not'} shown load {run.reference} in round {run.round}"
        if shown:
            yield f"{listing['folder']} was shown {shown} in round {listing['round']}, which never ran"


def is_amended(account: Account, run: Run) -> bool:
    """Whether it surely had other terms than the load's run before."""
    earlier = next((it for it in account.runs if (it.reference, it.round) == (run.reference, run.round - 1)), None)
    return bool(earlier and not account.reserves(earlier) & account.reserves(run))


def wrong_lives(account: Account) -> Iterator[str]:
    """P61, P223, P225 and P360: a saved load runs in each round, until it is awarded, cancelled or out of rounds, or its rule's version ends."""
    runs = defaultdict(list)
    for run in sorted(account.runs):
        runs[run.reference].append(run)
    first_due: dict[int, float] = {}
    for post in account.lines["post"]:
        for load in post["loads"] if fate_of(post) == SAVED else []:
            first_due.setdefault(load["reference"], account.round_open_at(post["at"] + SLACK_S) + 1)
    cancellations = {it["reference"]: it for it in account.lines["cancel"]}
    changes = Counter(it["reference"] for it in account.lines["terms"])
    for reference, load in account.loads.items():
        rounds = [run.round for run in runs[reference]]
        is_sold = any(told(run)["winner"] for run in runs[reference])
        cancellation = cancellations.get(reference)
        if rounds and (rounds != list(range(rounds[0], rounds[-1] + 1)) or rounds[-1] > load["last_round"]):
            yield f"load {reference}, whose last round is {load['last_round']}, ran in {rounds}"
        if cancellation and cancellation["code"] in (200, 202) and max(rounds, default=0) > account.round_open_at(cancellation["at"] + SLACK_S):
            yield f"load {reference} ran in {rounds} after its cancellation was saved"
        if changes[reference] and len(amended := {run.round for run in runs[reference] if is_amended(account, run)}) > 3:
            yield f"load {reference} ran with changed terms in {amended}"
        due = rounds[-1] + 1 if rounds else first_due.get(reference, load["last_round"] + 1)
        is_over = is_sold or cancellation or due > load["last_round"] or min(changes[reference], len(rounds)) >= 3
        # The row may have been saved up to a round before it was answered.
        if not is_over and len({account.versions.get(number) for number in range(max(1, int(due) - (1 if rounds else 2)), int(due) + 1)}) == 1:
            yield f"load {reference} was saved, and ran in {rounds} but not in round {due}"


def wrong_folders(account: Account) -> Iterator[str]:
    """P79, P83, P162, P163, P221, P77 and P362, and that the shippers were told of just the auctions of the audited record."""
    lines = account.lines
    places = {run[:2]: Auction(account.versions[run.round], run.round, run.auction) for run in account.runs}
    deals = {Deal(places[run[:2]], run.shipper, run.reference, winner) for run in account.runs if (winner := told(run)["winner"])}
    if strays := places.keys() ^ {(it["round"], row["auction"]) for it in lines["record"] for row in it["results"]}:
        yield f"the record and the shippers' results differ in the auctions {strays}"
    orders = Orders({Standing(it["party"], it["version"], it["lane"]): it["cap"] for it in lines["standing"]})
    for line in lines["states"]:
        orders.cancelled |= {reference: f"{line['folder']} called it {state}" for reference, state in line["states"] if state in ("cancelled", "expired")}
    yield from broken_orders(orders, deals, dict.fromkeys(places.values(), 0))
    views = [View(*(it[name] for name in View._fields)) for it in lines["view"]]
    for line, view in zip(lines["view"], views, strict=True):
        yield from (f"{line['folder']}: {untruth}" for untruth in untruths(view, deals))
        if view.party.startswith("carrier") and any(award["reference"] for award in view.awards):
            yield f"{line['folder']} was told a load's reference"
    yield from differing_keys(views)
    yield from (f"a proof of {it['folder']} gives: {it['said']}" for it in lines["proof"] if f'"price":"{it["price"]}"' not in it["said"])
    if len(deals) < AWARDS_MIN:
        yield f"only {len(deals)} loads were awarded, which shows too little"


def slow_suspensions(account: Account) -> Iterator[str]:
    """P353: it covers each window that closes after it is reported."""
    for it in account.lines["suspend"]:
        if any(close > it["at"] + SLACK_S and window < (it["from_round"], it["from_stage"]) for window, close in account.closes.items()):
            yield f"the suspension of {it['party']} counts only from round {it['from_round']}"


def late_requests(account: Account) -> Iterator[tuple[float, Line]]:
    """Each with how long before its party's close it was sent. A party's own mishap excuses the refusal."""
    late = {id(row.request): row.request for rows in account.rows.values() for row in rows if row.fate == LATE}
    for request in late.values():
        harms = [it for it in account.lines["harm"] if it["party"] == request["party"] and it["at"] > request["sent"] and it["sent"] < request["told_close"]]
        if not harms:
            yield request["told_close"] - request["sent"], request


def timely_refusals(account: Account) -> Iterator[str]:
    """P22, P24 and P100."""
    for lead_s, request in late_requests(account):
        if lead_s >= TIMELY_S:
            yield f"{request['folder']} sent {request['rows']} in round {request['round']}, {lead_s:.1f} s before the close: {request['answer']}"


RULES = [wrong_results, lost_sheets, differing_results, wrong_listings, wrong_lives, wrong_folders, slow_suspensions]


def judge(lines: Lines) -> Verdict:
    if lines["failure"]:
        return Verdict("the run failed", [it["what"] for it in lines["failure"]], [])
    account = Account(lines)
    exact = sum(len(possible_results(account, run)) == 1 for run in account.runs)
    awards = sum(bool(told(run)["winner"]) for run in account.runs)
    requests = sum(len(lines[kind]) for kind in ("bids", "post", "terms", "cancel", "standing", "network", "suspend", "lift"))
    longest_s = max(it["at"] - it["healed"] for it in lines["recovered"])
    summary = f"{len(account.versions)} rounds, {requests} requests, {len(account.runs)} auctions ({exact} with one possible result), {awards} awards"
    leads_s = [lead_s for lead_s, _ in late_requests(account)]
    summary += f", {len(leads_s)} late requests (sent up to {max([0, *leads_s]):.2f} s before the close), longest recovery {longest_s:.0f} s"
    slow = [*timely_refusals(account), *(f"operator {it['operator']} waited for `vouch`" for it in lines["vouched"])]
    return Verdict(summary, [breach for rule in RULES for breach in rule(account)], slow)
