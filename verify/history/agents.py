#!/usr/bin/env python3
"""Has shippers and carriers trade `lane` through their agents while nodes fail, and checks all that they were told.

Shippers post loads with secret terms, change them and withdraw them, right through each close. Carriers bid until the
close. Every request and its answer go into agents.jsonl, and the checks read nothing else. A request that got no
clear answer may count or not. Exits with 1 if a promise is broken, and then keeps its folder.
"""
import argparse
import copy
import http.client
import itertools
import json
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any

from faults import ROOT
from history import oracle

Json = Any
Events = list[dict[str, Json]]
# A round and an auction.
Place = tuple[int, int]
# A round, a party and its reference, which is a number here.
PostingKey = tuple[int, str, int]
# The status of the request that carried it, if one came, and its value.
Bid = tuple[int | None, Json]
# It yields each breach that it finds.
Rule = Callable[[Events], Iterator[str]]

OPERATORS = range(7)
WORKERS = 3
SHIPPERS = [f"shipper-{number}" for number in range(6)]
CARRIERS = [f"carrier-{number}" for number in range(4)]
PERIOD_S = 14
PATIENCE_S = 120
SAVED = 200
CANCELLATION_SAVED = 202
# A round has the references from so many times its number on.
REFERENCES_A_ROUND = 100_000
# After these, what was sent will never count.
REFUSED = {409, 413, 422, 503}


def nodes(*operators: int, workers: int = WORKERS) -> list[str]:
    return [f"{operator}.{node}" for operator in operators for node in ["control", *range(workers)]]


# For each round from 1, its faults as (seconds from the close, kind, processes, seconds that it lasts).
# Loads are listed just after the results, and vouchers are made about a second after that.
FAULTS: list[list[tuple[float, str, list[str], float]]] = [
    [(-0.05, "kill", [f"{operator}.{operator % WORKERS}" for operator in range(5)], 4)],
    [(0.05, "kill", nodes(*OPERATORS), 2)],
    [(-1, "wipe", nodes(2), 1), (-0.5, "pause", nodes(5), 4)],
    [(-3, "pause", nodes(0, 1, 3), 6)],
    [(-2, "kill", ["shipper-0", "carrier-0"], 1), (0.05, "wipe", nodes(6), 1)],
    [(-0.5, "kill", nodes(*OPERATORS), 2)],
    [(1.2, "kill", nodes(*OPERATORS), 1)],
    [(-4, "kill", nodes(0), 8), (1.1, "wipe", nodes(4), 1)],
]
LAST_ROUND = len(FAULTS) + 1


def node_options(name: str) -> list[str]:
    operator, node = name.split(".")
    index = [] if node == "control" else ["--index", node]
    return ["--config", f"operator-{operator}/operator.toml", *index]


def set_policy(operator_folder: Path, name: str, value: int) -> None:
    file = operator_folder / "operator.toml"
    text, count = re.subn(rf"(?m)^{name} = \d+", f"{name} = {value}", file.read_text())
    if count != 1:
        raise RuntimeError(f"{file} has no {name}")
    file.write_text(text)


def age(operator_folder: Path) -> None:
    """Has an operator do within a few rounds what it would otherwise do only once its cluster is old."""
    (operator_folder / "cold").mkdir()
    set_policy(operator_folder, "checkpoint_rounds", 1)
    with open(operator_folder / "operator.toml", "a") as file:
        file.write('\n[cold_store]\nkeep_rounds = 0\nfolder = "cold"\n')


class Site:
    """The operators' nodes and the parties' agents, in one folder, with the record of what the parties were told."""

    def __init__(self, folder: Path, options: argparse.Namespace) -> None:
        self.folder = folder
        self.options = options
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.folders_lost: Counter[str] = Counter()
        self.events: Events = []
        self.ended = threading.Event()

    def run(self, *words: object) -> subprocess.CompletedProcess[str]:
        command = [self.options.bin / "bulkhead", *map(str, words)]
        return subprocess.run(command, cwd=self.folder, capture_output=True, text=True, timeout=2 * PATIENCE_S)

    def bulkhead(self, *words: object) -> str:
        done = self.run(*words)
        if done.returncode != 0:
            raise RuntimeError(f"bulkhead {words[:2]}: {done.stderr}")
        return done.stdout.strip()

    def audit(self, party: str, *options: str) -> subprocess.CompletedProcess[str]:
        """The party is refused, with its key, until the administrators have named that."""
        refusal = self.run("audit", "--live", party).stderr
        if named := re.search(r"admin auditor (\w{64})", refusal):
            self.bulkhead("admin", "auditor", named[1])
        return self.run("audit", "--live", party, *options)

    def start(self, name: str) -> None:
        binary = "bulkhead"
        words = ["agent", name, "--port", "0"]
        if "." in name:
            words = ["control" if name.endswith("control") else "worker", *node_options(name)]
            if cheat := dict(self.options.cheat).get(name.split(".")[0]):
                binary = "bulkhead-lab"
                words.append(f"--fault={cheat}")
        with open(self.folder / f"{name}.log", "a") as log:
            command = [self.options.bin / binary, *words]
            self.processes[name] = subprocess.Popen(command, cwd=self.folder, stdout=log, stderr=log)

    def found(self, workers: int, spares: int = 0) -> None:
        hosts = ["--operator=127.0.0.1"] * len(OPERATORS)
        self.bulkhead("configure", ".", "--port", self.options.port, "--workers-per-host", workers, *hosts)
        for operator in OPERATORS:
            set_policy(self.folder / f"operator-{operator}", "spares", spares)
            if self.options.aged:
                age(self.folder / f"operator-{operator}")
        for name in nodes(*OPERATORS, workers=workers):
            self.bulkhead("folder", *node_options(name))
            self.start(name)

    def up(self) -> None:
        self.found(WORKERS)
        self.bulkhead("admin", "deploy", ROOT / "examples/lane.bh", "--shards", WORKERS, "--period", PERIOD_S)
        init = ["init", "--cluster", "cluster.toml", "--deployment", "lane"]
        keys = {party: f"{party}={self.bulkhead('bidder', party, *init)}" for party in SHIPPERS + CARRIERS}
        self.bulkhead("admin", "admit", "lane", *map(keys.get, SHIPPERS), "--postings", 300)
        self.bulkhead("admin", "admit", "lane", *map(keys.get, CARRIERS))
        for party in keys:
            self.start(party)

    def down(self) -> None:
        self.ended.set()
        for process in self.processes.values():
            process.kill()
            process.wait()

    def strike(self, delay_s: float, kind: str, names: list[str], duration_s: float) -> None:
        time.sleep(max(delay_s, 0))
        self.note("fault", kind=kind, names=names)
        for name in names:
            self.processes[name].send_signal(signal.SIGSTOP if kind == "pause" else signal.SIGKILL)
        time.sleep(duration_s)
        for name in names:
            if kind == "pause":
                self.processes[name].send_signal(signal.SIGCONT)
                continue
            self.processes[name].wait()
            if kind == "wipe":
                operator, node = name.split(".")
                shutil.rmtree(self.folder / f"operator-{operator}" / (node if node == "control" else f"worker-{node}"))
                self.folders_lost[name] += 1
                self.bulkhead("folder", *node_options(name), "--replaces", self.folders_lost[name])
            self.start(name)

    def note(self, event: str, **fields: Json) -> None:
        self.events.append({"at_us": time.time_ns() // 1_000, "event": event, **fields})

    def ask(self, party: str, method: str, path: str, body: Json = None) -> tuple[int | None, Json]:
        """The status and the JSON of the answer, or two Nones."""
        connection = http.client.HTTPConnection("agent")
        connection.sock = socket.socket(socket.AF_UNIX)
        connection.sock.settimeout(PATIENCE_S)
        try:
            connection.sock.connect(str(self.folder / party / "agent.sock"))
            connection.request(method, f"/v1/{path}", body and json.dumps(body), {"Content-Type": "application/json"})
            response = connection.getresponse()
            return response.status, json.load(response)
        except (OSError, http.client.HTTPException):
            return None, None
        finally:
            connection.close()

    def until(self, party: str, path: str, is_wanted: Callable[[Json], object] = lambda _: True) -> Json:
        deadline = time.monotonic() + PATIENCE_S
        while True:
            code, answer = self.ask(party, "GET", path)
            if code == 200 and is_wanted(answer):
                return answer
            if time.monotonic() > deadline or self.ended.wait(0.05):
                raise RuntimeError(f"{party} waited in vain for {path}: {code} {answer}")

    def post(self, party: str, round_: int, reference: object, body: Json) -> tuple[int | None, Json]:
        """Posts a load that runs in this round alone, or with no body cancels it. SAVED means that the round's listing will heed that."""
        if body:
            return self.ask(party, "PUT", f"loads/{reference}?first_round={round_}&again=0&unusual=true", body)
        code, answer = self.ask(party, "DELETE", f"loads/{reference}")
        if code == CANCELLATION_SAVED and self.until(party, "status", lambda status: status["posting_round"])["posting_round"] == round_:
            return SAVED, answer
        # It has no such load, or that has ended.
        return (409 if code in (200, 404, 409) else None), answer

    def loads(self, party: str) -> Events | None:
        """All of them, or None if the agent does not answer."""
        loads: Events = []
        while True:
            code, answer = self.ask(party, "GET", f"loads?before={loads[-1]['reference']}" if loads else "loads")
            if code != SAVED:
                return None
            if not answer["loads"]:
                return loads
            loads += answer["loads"]

    def window(self, party: str, round_: int) -> Json:
        """The open window, once it is this round's or a later one."""
        return self.until(party, "status", lambda status: status["window"] and status["window"]["round"] >= round_)["window"]


def post_loads(site: Site, party: str) -> None:
    rng = random.Random(party)
    references = itertools.count()
    changeable: dict[int, list[int]] = defaultdict(list)
    while (round_ := site.until(party, "status", lambda status: status["posting_round"])["posting_round"]) <= LAST_ROUND:
        terms = {"reserve": rng.randrange(1_000, 2_000), "max_transit": rng.randrange(10, 40)}
        body: Json = {"parameters": {"miles": rng.randrange(1, 60_000)}, "inputs": {"terms": terms}}
        if changeable[round_] and rng.random() < 0.4:
            reference = changeable[round_].pop(rng.randrange(len(changeable[round_])))
            body = rng.choice([body, body, None, body | {"inputs": {}}])
        else:
            reference = REFERENCES_A_ROUND * round_ + next(references)
        code, answer = site.post(party, round_, reference, body)
        site.note("post", party=party, round=round_, reference=reference, body=body, code=code, answer=answer)
        if code == SAVED and body:
            changeable[round_].append(reference)
        time.sleep(rng.uniform(0.05, 0.15))


def place_bids(site: Site, party: str) -> None:
    """Each auction has one cheap carrier, who bids first. So the price is often the secret reserve."""
    rng = random.Random(party)
    for round_ in range(1, LAST_ROUND + 1):
        waiting = None
        while (window := site.window(party, round_))["round"] == round_ and waiting != []:
            if waiting is None:
                code, listing = site.ask(party, "GET", f"rounds/{round_}/auctions")
                if code == 200 and listing:
                    site.note("listing", party=party, round=round_, auctions=[each["parameters"] for each in listing])
                    waiting = sorted(range(len(listing)), key=lambda auction: CARRIERS[auction % len(CARRIERS)] != party)
            else:
                # A fifth of a second's share, so that the last bids meet the close.
                count = 1 + len(waiting) * 200 // ((window["closes_in_ms"] or 0) + 1_000)
                bids = [draw_bid(rng, party, auction) for auction in waiting[:count]]
                del waiting[:count]
                code, answer = site.ask(party, "POST", f"rounds/{round_}/bids/offers", bids)
                site.note("bids", party=party, round=round_, bids=bids, code=code, answer=answer)
            time.sleep(0.15)


def draw_bid(rng: random.Random, party: str, auction: int) -> Json:
    is_cheap = CARRIERS[auction % len(CARRIERS)] == party
    linehaul = rng.randrange(500, 1_100) if is_cheap else rng.randrange(900, 4_000)
    return {"auction": auction, "value": {"linehaul": linehaul, "fuel": 0, "transit": rng.randrange(15)}}


def deal_faults(site: Site, pool: ThreadPoolExecutor) -> None:
    for round_, faults in enumerate(FAULTS, start=1):
        site.window(SHIPPERS[-1], round_)

        def is_near(status: Json, round_: int = round_) -> bool:
            return bool(status["window"]["round"] > round_ or (status["window"]["closes_in_ms"] or 0) < 4_500)

        left_s = (site.until(SHIPPERS[-1], "status", is_near)["window"]["closes_in_ms"] or 0) / 1_000
        strikes = [pool.submit(site.strike, left_s + at_s, kind, names, lasts_s) for at_s, kind, names, lasts_s in faults]
        for strike in strikes:
            strike.result()


def read_back(site: Site, party: str) -> None:
    """Notes a party's results, its loads' fates, its awards, and what `verify` says of one award of each round."""
    for round_ in range(1, LAST_ROUND + 1):
        for results in site.until(party, f"rounds/{round_}/results", bool):
            site.note("results", party=party, **results)
    if party in SHIPPERS:
        site.until(party, "loads", lambda answer: all(load["ended_in"] for load in answer["loads"]))
        site.note("fates", party=party, loads=site.loads(party))
    awards: list[Json] = []
    while page := site.until(party, f"awards?before={awards[-1]['id']}" if awards else "awards"):
        awards += page
    site.note("awards", party=party, awards=awards)
    for award in {award["round"]: award for award in awards}.values():
        path = site.folder / f"{party}-{award['id']}.json"
        path.write_text(json.dumps(site.until(party, f"awards/{award['id']}/proof")))
        done = site.run("verify", path, "--cluster", "cluster.toml")
        site.note("proof", party=party, award=award, code=done.returncode, said=done.stdout + done.stderr)


def offer_a_successor(site: Site, pool: ThreadPoolExecutor) -> None:
    """The offer is made while two operators are down, and then all are killed. One party accepts."""
    outage = pool.submit(site.strike, 0, "kill", nodes(1, 5), 4)
    rule = site.folder / "next.bh"
    rule.write_text((ROOT / "examples/lane.bh").read_text().replace("output winner to all;", "output winner to all; output again to all = winner;"))
    site.bulkhead("admin", "succeed", "lane", rule)
    outage.result()
    site.strike(0, "kill", nodes(*OPERATORS), 1)
    for party in SHIPPERS + CARRIERS:
        site.note("offer", party=party, status=site.until(party, "status", lambda status: status["successor"]))
    party = SHIPPERS[0]
    site.until(party, "successor")
    code, answer = site.ask(party, "POST", "successor/accept", {"deployment": "lane-2"})
    site.note("accept", party=party, code=code, answer=answer)
    site.bulkhead("admin", "succeed", "lane", rule, "--begin")
    site.until(party, "status", lambda status: status["deployment"] == "lane-2" and status["posting_round"])
    code, answer = site.ask(party, "PUT", "loads/under-the-successor", {"parameters": {"miles": 1}})
    site.note("accepted", party=party, code=code, answer=answer)


def record(site: Site) -> None:
    with ThreadPoolExecutor(32) as pool:
        try:
            site.up()
            tasks = [pool.submit(post_loads, site, party) for party in SHIPPERS]
            tasks += [pool.submit(place_bids, site, party) for party in CARRIERS]
            deal_faults(site, pool)
            for task in tasks:
                task.result()
            for task in [pool.submit(read_back, site, party) for party in SHIPPERS + CARRIERS]:
                task.result()
            done = site.audit(CARRIERS[0])
            site.note("audit", code=done.returncode, said=done.stdout + done.stderr)
            offer_a_successor(site, pool)
            site.note("ended", names=[name for name, process in site.processes.items() if process.poll() is not None])
        finally:
            site.down()
            (site.folder / "agents.jsonl").write_text("".join(json.dumps(event) + "\n" for event in site.events))


def of_kind(events: Events, kind: str) -> Events:
    return [event for event in events if event["event"] == kind]


def possible_postings(events: Events) -> dict[PostingKey, list[Json]]:
    """By round, party and reference, the bodies that may stand. None is no auction."""
    possible: dict[PostingKey, list[Json]] = defaultdict(lambda: [None])
    for post in of_kind(events, "post"):
        key = post["round"], post["party"], post["reference"]
        if post["code"] == SAVED:
            possible[key] = [post["body"]]
        elif post["code"] not in REFUSED:
            possible[key].append(post["body"])
    return possible


def listed_postings(events: Events) -> dict[Place, PostingKey]:
    """By round and auction, the key of the posting that its poster was told has become it."""
    listed = {}
    for fates in of_kind(events, "fates"):
        for load in fates["loads"]:
            if run := load["run"]:
                listed[run["round"], run["auction"]] = run["round"], fates["party"], int(load["reference"])
    return listed


def results_by_auction(events: Events) -> dict[Place, dict[str, Json]]:
    results: dict[Place, dict[str, Json]] = defaultdict(dict)
    for event in of_kind(events, "results"):
        for result in event["auctions"]:
            results[event["round"], result["auction"]][event["party"]] = result
    return results


def postings_are_listed_once(events: Events) -> Iterator[str]:
    """A saved posting is listed once and unchanged, and a withdrawn or refused one is not. All see one listing."""
    possible, listed = possible_postings(events), listed_postings(events)
    standing = set(listed.values())
    yield from (f"{key} is saved, and not listed" for key, bodies in possible.items() if all(bodies) and key not in standing)
    loads = {(fates["party"], int(load["reference"])): load for fates in of_kind(events, "fates") for load in fates["loads"]}
    for listing in of_kind(events, "listing"):
        # In an outage a load can be saved two rounds before its run, and then gets a lower id than the others.
        keys = sorted((key for key in standing if key[0] == listing["round"]), key=lambda key: (loads[key[1:]]["signed"]["round"], key))
        if (ids := [loads[key[1:]]["id"] for key in keys]) != sorted(ids):
            yield f"round {listing['round']} is not in order of id"
        if len(keys) != len(listing["auctions"]):
            yield f"{listing['party']} saw {len(listing['auctions'])} auctions in round {listing['round']}, not {len(keys)}"
        for auction, (key, parameters) in enumerate(zip(keys, listing["auctions"], strict=False)):
            posted = [body["parameters"] | {"shipper": key[1]} for body in possible[key] if body]
            if listed.get((key[0], auction)) != key or parameters not in posted:
                yield f"{listing['party']} saw {key} as auction {auction} with {parameters}, and it was posted as {posted}"


def possible_outcomes(lot: int, parameters: Json, bodies: list[Json], bids: list[Bid]) -> Iterator[Json]:
    """The oracle's outcome for each way in which the requests without a clear answer may have gone."""
    choices = [[bid] if code == SAVED else [bid, None] for code, bid in bids]
    for body, *chosen in itertools.product(bodies, *choices):
        if body and body["parameters"]["miles"] == parameters["miles"]:
            terms = [SimpleNamespace(**terms) for terms in body["inputs"].values()]
            offers = [SimpleNamespace(slot=0, **bid) for bid in chosen if bid]
            public, private = oracle.lane(SimpleNamespace(lot=lot, **parameters), terms, offers)
            yield public | {"lot": lot}, private


def results_follow_the_terms(events: Events) -> Iterator[str]:
    """Whoever takes part gets the oracle's result for the saved bids, under the terms of the version that is listed."""
    possible, listed, results = possible_postings(events), listed_postings(events), results_by_auction(events)
    bids: dict[Place, list[Bid]] = defaultdict(list)
    for event in of_kind(events, "bids"):
        for bid in event["bids"] if event["code"] not in REFUSED else ():
            bids[event["round"], bid["auction"]].append((event["code"], bid["value"] | {"party": event["party"]}))
    yield from (f"auction {place} has a result, and no posting" for place in results.keys() - listed.keys())
    for place, key in listed.items():
        heard = results[place]
        owed = {key[1]} | {bid["party"] for code, bid in bids[place] if code == SAVED}
        if missing := owed - heard.keys():
            yield f"{sorted(missing)} have no result for auction {place}"
            continue
        told = {party: (result["public"], result["private"] or None) for party, result in heard.items()}
        lot = (heard[key[1]]["public"] or {}).get("lot", 0)
        outcomes = possible_outcomes(lot, heard[key[1]]["parameters"], possible[key], bids[place])
        if told not in [{party: (public, private.get(party)) for party in heard} for public, private in outcomes]:
            yield f"auction {place} gave {told}, on {possible[key]} and {bids[place]}"
        if any(result.get("named") or result.get("guilty") or result.get("error") for result in heard.values()):
            yield f"auction {place} names an honest party, or cannot be read"


def awards_are_listed_and_proved(events: Events) -> Iterator[str]:
    """A party's list has each of its deals once, under rising ids, and a proof shows the true price."""
    deals = defaultdict(list)
    for place, heard in sorted(results_by_auction(events).items()):
        for party, result in heard.items():
            if result["private"]:
                deals[party].append((*place, result["private"]["price"]))
    for event in of_kind(events, "awards"):
        awards = event["awards"][::-1]
        if [(award["round"], award["auction"], award["outputs"].get("price")) for award in awards] != deals[event["party"]]:
            yield f"the awards of {event['party']} are not its deals"
        if [award["id"] for award in awards] != sorted({award["id"] for award in awards}):
            yield f"the ids of the awards of {event['party']} do not rise"
    for proof in of_kind(events, "proof"):
        if proof["code"] or f'"price":{proof["award"]["outputs"]["price"]},' not in proof["said"]:
            yield f"{proof['party']} cannot prove {proof['award']}: {proof['said']}"


def loads_end_as_their_runs_did(events: Events) -> Iterator[str]:
    """A load is called awarded just if its run has a winner, and its result names it."""
    results = results_by_auction(events)
    for fates in of_kind(events, "fates"):
        for load in fates["loads"]:
            result = results[load["run"]["round"], load["run"]["auction"]].get(fates["party"]) if load["run"] else None
            if (load["state"] == "awarded") != bool(result and result["public"]["winner"]) or (result and result["load"] != load["id"]):
                yield f"{fates['party']} has {load}, and its result is {result}"


def a_successor_waits_for_its_owner(events: Events) -> Iterator[str]:
    """Every party is offered the successor and stays with the old rule. One that accepts can post under the new."""
    for offer in of_kind(events, "offer"):
        if (offer["status"]["deployment"], offer["status"]["successor"]) != ("lane", "lane-2"):
            yield f"{offer['party']} has the status {offer['status']}"
    yield from (f"no posting under the successor: {event}" for event in of_kind(events, "accepted") if event["code"] != SAVED)


def all_goes_on(events: Events) -> Iterator[str]:
    """No process ends by itself, each round has one head, and the live audit passes."""
    yield from (f"these ended: {event['names']}" for event in of_kind(events, "ended") if event["names"])
    yield from (f"the audit failed: {event['said']}" for event in of_kind(events, "audit") if event["code"])
    heads = {(event["round"], event["proof"]["head"]) for event in of_kind(events, "results")}
    if sorted(round_ for round_, _ in heads) != list(range(1, LAST_ROUND + 1)):
        yield f"the heads are {sorted(heads)}"


RULES: list[Rule] = [
    postings_are_listed_once,
    results_follow_the_terms,
    awards_are_listed_and_proved,
    loads_end_as_their_runs_did,
    a_successor_waits_for_its_owner,
    all_goes_on,
]


def lose_a_posting(events: Events) -> None:
    saved = next(post for post in of_kind(events, "post") if post["code"] == SAVED)
    events.append(saved | {"reference": -1})


def change_a_listing(events: Events) -> None:
    of_kind(events, "listing")[0]["auctions"][0]["miles"] += 1


def change_the_reserves(events: Events) -> None:
    for post in of_kind(events, "post"):
        if post["body"] and post["body"]["inputs"]:
            post["body"]["inputs"]["terms"]["reserve"] += 1


def call_awards_expired(events: Events) -> None:
    for load in of_kind(events, "fates")[0]["loads"]:
        load["state"] = "expired"


# The checks can fail: each of these changes to the record must break its rule.
DOCTORINGS: list[tuple[Rule, Callable[[Events], object]]] = [
    (postings_are_listed_once, lose_a_posting),
    (postings_are_listed_once, change_a_listing),
    (results_follow_the_terms, change_the_reserves),
    (awards_are_listed_and_proved, lambda events: of_kind(events, "awards")[0]["awards"].pop()),
    (awards_are_listed_and_proved, lambda events: of_kind(events, "proof")[0].update(said="")),
    (loads_end_as_their_runs_did, call_awards_expired),
    (a_successor_waits_for_its_owner, lambda events: of_kind(events, "offer")[0]["status"].update(deployment="lane-2")),
    (all_goes_on, lambda events: of_kind(events, "results")[0]["proof"].update(head="")),
]


def breaches(events: Events) -> Iterator[str]:
    for rule in RULES:
        if found := list(rule(events)):
            yield f"{rule.__name__}, {len(found)} times: {found[0][:600]}"
    for rule, doctoring in DOCTORINGS:
        doctored = copy.deepcopy(events)
        doctoring(doctored)
        if not any(rule(doctored)):
            yield f"{rule.__name__} does not notice a doctored record"


def summary(events: Events) -> str:
    requests = of_kind(events, "post") + of_kind(events, "bids")
    refused = sum(request["code"] in REFUSED for request in requests)
    saved = sum(request["code"] == SAVED for request in requests)
    return (
        f"{len(of_kind(events, 'fault'))} faults, {saved} requests saved, {refused} refused and "
        f"{len(requests) - saved - refused} unclear, {len(listed_postings(events))} postings listed, "
        f"{len(of_kind(events, 'proof'))} awards proved"
    )


def site_parser(description: str, port: int) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=lambda path: Path(path).resolve(), default=ROOT / "target/release", help="where the binaries are")
    parser.add_argument("--port", type=int, default=port, help="the first port of loopback; each node takes one")
    parser.add_argument("--cheat", nargs=2, action="append", default=[], metavar=("OPERATOR", "KIND"), help="as in: 6 lie")
    # --aged puts snapshots and cold stores under the faults. It is off so that the defaults are tried too. Turn it on
    # after a change to either (journal 810).
    parser.add_argument("--aged", action="store_true", help="take a snapshot every round, and keep old records in cold stores")
    return parser


def main() -> int:
    parser = site_parser(__doc__, 17600)
    parser.add_argument("--check", type=Path, metavar="FOLDER", help="only check the record of an earlier run")
    options = parser.parse_args()
    folder = options.check or Path(tempfile.mkdtemp(prefix="bulkhead-agents-"))
    if not options.check:
        print(f"recording in {folder}", flush=True)
        record(Site(folder, options))
    events = [json.loads(line) for line in (folder / "agents.jsonl").read_text().splitlines()]
    found = list(breaches(events))
    print("BROKEN" if found else "ok    ", "agents:", summary(events), *(f"\n    {breach}" for breach in found))
    if not found and not options.check:
        shutil.rmtree(folder)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
