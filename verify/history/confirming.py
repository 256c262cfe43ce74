#!/usr/bin/env python3
"""Trades lasting loads under `freight_confirmed` while agents and nodes fail, and checks answers, awards and webhooks.

A load's distance is its reference and fixes its reserve, so a shipper's results show which load went to whom. Carriers
confirm, drop and change their minds right through each close. Every folder has a webhook, whose receiver often fails.
Exits with 1 if a promise is broken, and then keeps its folder.
"""
import base64
import hmac
import http.server
import itertools
import json
import random
import shutil
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from agents import OPERATORS, REFUSED, SAVED, Events, Json, Place, Site, nodes, of_kind, site_parser
from faults import ROOT
from loads import ENDS, WITHOUT_AWARD, copy, look, shown_states, stop

RULE = "freight_confirmed"
WORKERS = 2
WINDOW_S = 4
LAST_ROUND = 24
SHIPPERS = CALM_SHIPPER, KILLED_SHIPPER, RESTORED_SHIPPER, COPIED_SHIPPER, SHORT_SHIPPER = [f"shipper-{it}" for it in range(5)]
CARRIERS = WITNESS, KILLED_CARRIER, RESTORED_CARRIER, COPIED_CARRIER, STANDING = [f"carrier-{it}" for it in range(5)]
FOLDERS = [*SHIPPERS, *CARRIERS, f"{COPIED_SHIPPER}-copy", f"{COPIED_CARRIER}-copy"]
NEVER_REPLACED = [CALM_SHIPPER, KILLED_SHIPPER, SHORT_SHIPPER, WITNESS, KILLED_CARRIER, STANDING]
WINS_MAX = 12
STANDING_PRICE = 1_400
TRIP = {"origin": '=1+1 "<b>ü', "destination": "Reno, NV", "pickup": "2099-01-01", "equipment": "Van", "weight": 900}
TRUCK = {"fuel": 0, "transit": 1, "trailer": "Van", "payload": 45_000, "available": "2098-01-01"}


def party_of(folder: str) -> str:
    return folder.removesuffix("-copy")


def reserve_of(reference: int) -> int:
    return 3_000 + reference


def window_from(site: Site, round_: int, stage: int = 0) -> Json:
    def has_come(status: Json) -> bool:
        return bool(status["window"] and (status["window"]["round"], status["window"]["stage"]) >= (round_, stage))

    return site.until(WITNESS, "status", has_come)["window"]


def receive_webhooks(site: Site, rng: random.Random) -> None:
    secrets: list[bytes] = []

    class Receiver(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(length := int(self.headers["content-length"]))
            if len(body) < length:
                return
            key, sent, signature = (self.headers[f"webhook-{it}"] for it in ("id", "timestamp", "signature"))
            signed = f"{key}.{sent}.".encode() + body
            is_genuine = any(base64.b64decode(signature[3:]) == hmac.digest(it, signed, "sha256") for it in secrets)
            code = rng.choices([204, 500, None], [94, 3, 3])[0]
            site.note("webhook", folder=self.path[1:], body=json.loads(body), is_genuine=is_genuine, code=code)
            if code:
                self.send_response_only(code)
                self.end_headers()

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    for folder in FOLDERS:
        site.window(folder, 0)
        _, webhook = site.ask(folder, "PUT", "webhook", {"url": f"http://127.0.0.1:{server.server_port}/{folder}"})
        secrets.append(base64.b64decode(webhook["secret"].removeprefix("whsec_")))


def ship(site: Site, folder: str, references: Iterator[int], rng: random.Random) -> None:
    while (round_ := window_from(site, 0)["round"]) < LAST_ROUND:
        if round_ < LAST_ROUND - 9 and rng.random() < 0.2:
            reference = next(references)
            expires = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + 2 * WINDOW_S * rng.uniform(2, 7)))
            end = rng.choice([f"expires={expires}", f"last_round={round_ + rng.randint(2, 7)}"])
            terms = {"reserve": reserve_of(reference), "max_transit": 40}
            order = {"reference": reference, "parameters": TRIP | {"distance": reference}, "inputs": {"terms": terms}}
            code, answer = site.ask(folder, "POST", f"loads?every=1&{end}", [order])
            site.note("add", folder=folder, reference=reference, end=end, code=code, answer=answer)
        for load in look(site, folder):
            reference = load["reference"]
            if load["state"] in ("waiting", "open") and rng.random() < 0.008:
                site.note("cancel", folder=folder, reference=reference, code=site.ask(folder, "DELETE", f"loads/{reference}")[0])
        time.sleep(rng.uniform(0.1, 0.5))


def haul(site: Site, party: str, rng: random.Random) -> None:
    """One request at a time, from any of the party's folders."""

    def send(kind: str, round_: int, path: str, body: Json, **fields: Json) -> None:
        folder = rng.choice([it for it in FOLDERS if party_of(it) == party])
        code, answer = site.ask(folder, "POST", f"rounds/{round_}/{path}", body)
        site.note(kind, party=party, folder=folder, round=round_, body=body, code=code, answer=answer, **fields)

    for round_ in range(1, LAST_ROUND + 1):
        window_from(site, round_)
        time.sleep(WINDOW_S / 4)
        code, listing = site.ask(WITNESS, "GET", f"rounds/{round_}/auctions")
        if code != SAVED or not (auctions := [it["auction"] for it in listing if rng.random() < 0.4]):
            continue
        send("bids", round_, "bids/offers", [{"auction": it, "value": TRUCK | {"linehaul": rng.randrange(1_000, 2_000)}} for it in auctions])
        while window_from(site, round_, 1)["round"] == round_:
            will_haul = rng.random() < 0.55
            some = rng.sample(auctions, 1 + len(auctions) // 5)
            send("answer", round_, "confirm" if will_haul else "drop", some, will_haul=will_haul)
            time.sleep(rng.uniform(0, 0.6))


def harm_agents(site: Site, rng: random.Random) -> None:
    backups: dict[str, list[str]] = defaultdict(list)
    while (window := window_from(site, 0))["round"] < LAST_ROUND - 2:
        # Half the kills come while the agents take in a window's results.
        after_close_s = (window["closes_in_ms"] or 0) / 1_000 + rng.uniform(0, 0.8)
        site.strike(rng.choice([after_close_s, rng.uniform(0.5, WINDOW_S)]), "kill", [KILLED_SHIPPER, KILLED_CARRIER, STANDING], 0)
        for folder in (RESTORED_SHIPPER, RESTORED_CARRIER):
            stop(site, folder)
            backups[folder].append(f"backup-{folder}-{len(backups[folder])}")
            copy(site, folder, backups[folder][-1])
            if rng.random() < 0.3:
                copy(site, rng.choice(backups[folder][-20:]), folder)
            site.start(folder)
        if rng.random() < 0.2:
            pair = rng.sample([COPIED_SHIPPER, f"{COPIED_SHIPPER}-copy"], 2)
            for folder in pair:
                stop(site, folder)
            copy(site, *pair)
            for folder in pair:
                site.start(folder)


def harm_nodes(site: Site, rng: random.Random) -> None:
    for round_ in range(3, LAST_ROUND - 4, 3):
        left_s = (window_from(site, round_, rng.randrange(2))["closes_in_ms"] or 0) / 1_000
        struck = nodes(*rng.sample(OPERATORS, rng.choice([1, 2, 3, 7])), workers=WORKERS)
        site.strike(left_s + rng.uniform(-0.3, 0.3), rng.choice(["kill", "pause"]), struck, rng.uniform(0.5, 2 * WINDOW_S))


def note_the_end(site: Site) -> None:
    for folder in FOLDERS:
        site.until(folder, f"rounds/{LAST_ROUND + 1}/results", bool)
    # An agent has the results of only those auctions that concern its party.
    for round_, shipper in itertools.product(range(1, LAST_ROUND + 1), SHIPPERS):
        offers, verdicts = (stage["auctions"] for stage in site.until(shipper, f"rounds/{round_}/results"))
        for offer, verdict in zip(offers, verdicts, strict=True):
            told = (offer["private"] or {}) | (verdict["private"] or {})
            parties = {name: told.get(name) for name in ("offered", "dropped", "winner")}
            if offer["parameters"]["shipper"] == shipper:
                site.note("result", round=round_, auction=offer["auction"], **offer["parameters"], **parties)
    for folder in FOLDERS:
        look(site, folder)
        feed: Events = []
        while page := site.until(folder, f"events?after={feed[-1]['id'] if feed else 0}"):
            feed += page
        site.note("feed", folder=folder, feed=feed, awards=site.until(folder, "awards"))

        def is_delivered(webhook: Json, last: int = feed[-1]["id"] if feed else 0) -> bool:
            return bool(webhook["delivered"] >= last)

        site.until(folder, "webhook", is_delivered)


def record(site: Site, seed: int) -> None:
    with ThreadPoolExecutor(len(FOLDERS) + 2) as pool:
        try:
            site.found(WORKERS)
            site.bulkhead("admin", "deploy", ROOT / f"examples/{RULE}.bh", "--shards", WORKERS, "--period", WINDOW_S)
            for party in SHIPPERS + CARRIERS:
                key = site.bulkhead("bidder", party, "init", "--cluster", "cluster.toml", "--deployment", RULE)
                quota = ["--postings", 3 if party == SHORT_SHIPPER else 60] if party in SHIPPERS else []
                site.bulkhead("admin", "admit", RULE, f"{party}={key}", "--bids", 120, *quota)
            for folder in FOLDERS:
                if folder != party_of(folder):
                    copy(site, party_of(folder), folder)
            for folder in FOLDERS:
                site.start(folder)
            receive_webhooks(site, random.Random(seed))
            standing = {"input": "offers", "value": TRUCK | {"linehaul": STANDING_PRICE}, "limits": {}, "wins_max": WINS_MAX}
            site.ask(STANDING, "PUT", "standing-bids/all?unmatched=true", standing | {"expires": "2099-01-01T00:00:00Z"})
            references = itertools.count(1)
            shipping = [it for it in FOLDERS if party_of(it) in SHIPPERS]
            tasks = [pool.submit(ship, site, it, references, random.Random(f"{seed} {it}")) for it in shipping]
            tasks += [pool.submit(haul, site, it, random.Random(f"{seed} {it}")) for it in CARRIERS if it != STANDING]
            tasks += [pool.submit(task, site, random.Random(f"{seed} {task.__name__}")) for task in (harm_agents, harm_nodes)]
            for task in tasks:
                task.result()
            note_the_end(site)
        finally:
            site.down()
            (site.folder / "agents.jsonl").write_text("".join(json.dumps(event) + "\n" for event in site.events))


def place_of(it: Json) -> Place:
    return it["round"], it["auction"]


def wrong_ends(events: Events) -> Iterator[str]:
    """P162 and P163."""
    awards = Counter(result["distance"] for result in of_kind(events, "result") if result["winner"])
    yield from (f"load {reference} was awarded {count} times" for reference, count in awards.items() if count > 1)
    shown = shown_states(events)
    for body in (post["body"] for post in of_kind(events, "webhook")):
        if body["type"].startswith("load."):
            shown[int(body["data"]["reference"])].add(body["type"].removeprefix("load."))
    for reference, states in shown.items():
        if states & (WITHOUT_AWARD if awards[reference] else {"awarded"}):
            yield f"load {reference} has {awards[reference]} awards, and was called {sorted(states)}"
    last = {event["folder"]: dict(event["states"]) for event in of_kind(events, "states")}
    for add in of_kind(events, "add"):
        state = last[add["folder"]].get(add["reference"])
        if add["folder"] in NEVER_REPLACED and add["code"] == SAVED and state not in ENDS:
            yield f"load {add['reference']} of {add['folder']} ended as {state}"


def wrong_winners(events: Events) -> Iterator[str]:
    """P169, and that each saved bid and the last saved answer count. One without a clear verdict may count or not."""
    saved, unclear = {}, defaultdict(set)
    for request in of_kind(events, "answer"):
        for key in ((request["round"], auction, request["party"]) for auction in request["body"]):
            if request["code"] == SAVED:
                saved[key] = request["will_haul"]
            elif request["code"] not in REFUSED or request["answer"].get("saved"):
                unclear[key].add(request["will_haul"])
    prices: dict[Place, dict[str, int]] = defaultdict(dict)
    for request in of_kind(events, "bids"):
        for bid in request["body"] if request["code"] == SAVED else []:
            prices[request["round"], bid["auction"]][request["party"]] = bid["value"]["linehaul"]
    for result in of_kind(events, "result"):
        place = place_of(result)
        for party, will_haul in ((result["winner"], True), (result["dropped"], False)):
            key = (*place, party)
            if party not in (None, STANDING) and will_haul not in {saved.get(key, False), *unclear[key]}:
                yield f"{place} went against the last answer of {party}"
        cheapest = min(prices[place].values(), default=None)
        if cheapest and (not result["offered"] or prices[place].get(result["offered"], 0) > cheapest):
            yield f"{place} was offered to {result['offered']}, though {prices[place]} were saved"
    if not 0 < (wins := sum(result["winner"] == STANDING for result in of_kind(events, "result"))) <= WINS_MAX:
        yield f"the standing bid has won {wins} loads"


def wrong_feeds(events: Events) -> Iterator[str]:
    """P167: each folder tells just what the shippers' results say, in order, and both sides have the same deal."""
    deals = defaultdict(set)
    for end in of_kind(events, "feed"):
        folder, party = end["folder"], party_of(end["folder"])
        told = defaultdict(list)
        for event in end["feed"]:
            if event["type"].startswith("award."):
                told[place_of(event["data"])].append(event["type"])
        for result in of_kind(events, "result"):
            steps = {"award.offered": result["offered"], "award.dropped": result["dropped"], "award.made": result["winner"]}
            due = [kind for kind, carrier in steps.items() if carrier and party in (carrier, result["shipper"])]
            if told[place_of(result)] != due:
                yield f"{folder} was told {told[place_of(result)]} of {place_of(result)}, and not {due}"
        if strays := told.keys() - set(map(place_of, of_kind(events, "result"))):
            yield f"{folder} was told of {strays}, which no shipper has"
        if sorted(map(place_of, end["awards"])) != sorted(place for place, kinds in told.items() if "award.made" in kinds):
            yield f"the awards of {folder} are not those of its events"
        for award in end["awards"]:
            deal = {name: value for name, value in award["outputs"].items() if name != "dropped"}
            if ("dropped" in award["outputs"]) != (party == award["parameters"]["shipper"]):
                yield f"only its shipper is told who has dropped a load, but {folder} has {award}"
            deals[place_of(award)].add(json.dumps([award["parameters"], deal], sort_keys=True))
            reference, price = award["parameters"]["distance"], float(award["outputs"]["price"])
            if award["reference"] not in (None, str(reference)) or not (1_000 <= price < 2_000 or price == reserve_of(reference)):
                yield f"{folder} has a wrong award: {award}"
    yield from (f"{place} has several deals: {all_}" for place, all_ in deals.items() if len(all_) > 1)


def wrong_webhooks(events: Events) -> Iterator[str]:
    """Each event is taken, signed and in order, and has one key from whichever folder it comes."""
    taken, latest = set(), Counter[str]()
    keys = defaultdict(set)
    ids = {end["folder"]: [0, *(event["id"] for event in end["feed"])] for end in of_kind(events, "feed")}
    following = {(folder, id_): next_id for folder, own in ids.items() for id_, next_id in itertools.pairwise(own)}
    for post in of_kind(events, "webhook"):
        folder, body = post["folder"], post["body"]
        if not post["is_genuine"]:
            yield f"event {body['id']} of {folder} has a wrong signature"
        if folder in NEVER_REPLACED and body["id"] not in (latest[folder], following.get((folder, latest[folder]))):
            yield f"event {body['id']} of {folder} came after {latest[folder]}"
        if post["code"] == 204:
            latest[folder] = body["id"]
            taken.add(body["key"])
        subject = body["data"]["reference"] if body["type"].startswith(("load.", "posting.")) else place_of(body["data"])
        keys[party_of(folder), body["type"], subject].add(body["key"])
    yield from (f"{happening} came under {len(all_)} keys" for happening, all_ in keys.items() if len(all_) > 1)
    uses = Counter(key for all_ in keys.values() for key in all_)
    yield from (f"{key} names {count} events" for key, count in uses.items() if count > 1)
    for end in of_kind(events, "feed"):
        yield from (f"event {it['id']} of {end['folder']} never came" for it in end["feed"] if it["key"] not in taken)


def main() -> int:
    parser = site_parser(__doc__, 17400)
    parser.add_argument("--seed", type=int, default=0, help="draws the requests and the faults")
    options = parser.parse_args()
    site = Site(Path(tempfile.mkdtemp(prefix="bulkhead-confirming-")), options)
    print(f"recording in {site.folder}", flush=True)
    record(site, options.seed)
    found = [breach for rule in (wrong_ends, wrong_winners, wrong_feeds, wrong_webhooks) for breach in rule(site.events)]
    kinds = Counter({post["body"]["key"]: post["body"]["type"] for post in of_kind(site.events, "webhook")}.values())
    found += [f"the run shows too little, since no {it} came" for it in ("award.made", "award.dropped", "load.cancelled") if not kinds[it]]
    answers = Counter(request["code"] for request in of_kind(site.events, "answer"))
    summary = ", ".join(f"{count} {kind}" for kind, count in sorted(kinds.items()))
    print("BROKEN" if found else "ok    ", f"confirming: {summary}; answers got {dict(answers)}", *(f"\n    {it}" for it in found))
    if not found:
        shutil.rmtree(site.folder)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
