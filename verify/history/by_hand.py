"""Bidders and administrators who use the commands and the agent, on a deployment of two_best.bh beside a run's load.

Each carrier has an auction to itself, and amends and withdraws one bid there, each time at a new price. So a result
shows which of its commands stood. Its commands and its agent are killed at any moment, and it loses its folder. One
goes on beyond its quota. Rounds are closed by hand, twice, among other motions and while bids are on their way.
`by_hand.jsonl` has all that they were told.
"""
import http.client
import itertools
import json
import random
import shutil
import socket
import subprocess
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from machines import Broken, await_

RULE = Path(__file__).resolve().with_name("two_best.bh")
NAME = "two_best"
SHIPPER = "shipper-0"
CARRIERS = [f"carrier-{number}" for number in range(5)]
OVER_ITS_QUOTA, WITH_AN_AGENT = CARRIERS[-2:]
# Enough for two commands in a round.
SMALL_QUOTA = 24
CEILING = 1_000_000
SLOTS_ABOVE_THE_CEILING = range(1, 12)
KEPT_IN_A_LOSS = {"identity.key", "bidder.toml"}
PATIENCE_S = 240


class ByHand:
    def __init__(self, machines, seed):
        self.machines = machines
        self.random = random.Random(seed)
        self.prices = itertools.count(1)
        self.events = []
        self.agent = None
        self.rounds = 0
        self.is_over = threading.Event()
        self.admin("deploy", RULE, "--memory", "1GiB")
        for party in SHIPPER, *CARRIERS:
            key = machines.say("bidder", party, "init", "--cluster", "cluster.toml", "--deployment", NAME).strip()
            self.admin("admit", NAME, f"{party}={key}")
        self.admin("limit", NAME, OVER_ITS_QUOTA, "--bids", SMALL_QUOTA)
        (machines.folder / "auctions.csv").write_text("shipper,ceiling\n" + f"{SHIPPER},{CEILING}\n" * len(CARRIERS))

    def admin(self, *words):
        return self.machines.say("admin", "--patience", PATIENCE_S, *words)

    def note(self, event, party, **fields):
        self.events.append({"at_us": time.time_ns() // 1_000, "event": event, "party": party, **fields})

    def lose_folder(self, party):
        if party == WITH_AN_AGENT:
            self.kill_agent()
        self.note("lost", party)
        for path in (self.machines.folder / party).iterdir():
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name not in KEPT_IN_A_LOSS:
                path.unlink()

    def kill_agent(self):
        if self.agent:
            self.agent.kill()
            self.agent.wait()
            self.agent = None

    def connect_to_agent(self, seconds):
        if not self.agent:
            with open(self.machines.folder / "agent.log", "a") as log:
                self.agent = self.machines.command("agent", WITH_AN_AGENT, stdout=subprocess.DEVNULL, stderr=log)
        connection = http.client.HTTPConnection("agent")
        connection.sock = socket.socket(socket.AF_UNIX)
        path = str(self.machines.folder / WITH_AN_AGENT / "agent.sock")
        await_("the agent answers", lambda: connection.sock.connect_ex(path) == 0, PATIENCE_S)
        connection.sock.settimeout(seconds)
        return connection

    def send_by_agent(self, round_, table, seconds):
        connection = self.connect_to_agent(seconds)
        try:
            connection.request("POST", f"/v1/rounds/{round_}/bids/quotes", table, {"Content-Type": "text/csv"})
            response = connection.getresponse()
            said = response.read().decode()
        except TimeoutError:
            self.kill_agent()
            return "unknown", "killed"
        finally:
            connection.close()
        return {200: "saved", 409: "refused", 503: "unsent"}.get(response.status, "unknown"), f"{response.status} {said}"

    def send_by_command(self, round_, party, table, seconds):
        (self.machines.folder / f"{party}.csv").write_text(table)
        # A sheet beyond a quota has no verdict until the close.
        options = ["--round", round_] + ["--patience", 1] * (party == OVER_ITS_QUOTA)
        _, said = self.machines.attempt("bidder", party, *options, "upload", "quotes", f"{party}.csv", seconds=seconds)
        if '"status":"saved"' in said:
            return "saved", said
        if '"status":"refused' in said or "nothing was sent" in said:
            return "refused", said
        return "unknown", said

    def bid_until(self, is_closed, round_, party):
        """The last command begins after the close."""
        auction = CARRIERS.index(party)
        took_s = 0.3
        is_last = False
        while not is_last:
            is_last = is_closed.wait(self.random.uniform(0, 0.8))
            if self.random.random() < 0.2:
                self.lose_folder(party)
            price = next(self.prices) if self.random.random() < 0.85 else None
            rows = [f"{round_},{auction},{slot},{CEILING + 111 * slot}\n" for slot in SLOTS_ABOVE_THE_CEILING]
            table = f"round,auction,slot,price\n{round_},{auction},0,{price or ''}\n{''.join(rows)}"
            is_killed = self.random.random() < 0.4
            seconds = self.random.uniform(0.01, min(took_s, 2)) if is_killed else PATIENCE_S
            start = time.monotonic()
            if party == WITH_AN_AGENT:
                verdict, said = self.send_by_agent(round_, table, seconds)
            else:
                verdict, said = self.send_by_command(round_, party, table, seconds)
            if not is_killed:
                took_s = time.monotonic() - start
            self.note("bid", party, round=round_, price=price, verdict=verdict, said=said, is_after_the_close=is_last)

    def read_results(self, party, round_):
        code, said = self.machines.attempt("bidder", party, "--round", round_, "results", "--all", seconds=PATIENCE_S)
        if code:
            raise Broken(f"{party} has no results of round {round_} by hand: {said[-300:]}")
        lines = [json.loads(line) for line in said.splitlines() if line.startswith("{")]
        self.note("results", party, round=round_, lines=lines)

    def play_round(self, round_):
        self.admin("list", NAME, "auctions.csv", "--round", round_)
        is_closed = threading.Event()
        with ThreadPoolExecutor(len(CARRIERS) + 2) as pool:
            jobs = [pool.submit(self.bid_until, is_closed, round_, party) for party in CARRIERS]
            try:
                time.sleep(self.random.uniform(2, 5))
                self.note("close", None, round=round_)
                # The same two limits take turns, so each motion repeats an earlier one.
                jobs.append(pool.submit(self.admin, "limit", NAME, SHIPPER, "--bids", 5 + round_ % 2))
                jobs.append(pool.submit(self.admin, "close", NAME, "--round", round_))
                self.admin("close", NAME, "--round", round_)
                self.read_results(SHIPPER, round_)
            finally:
                is_closed.set()
            for job in jobs:
                job.result()

    def play(self):
        while not self.is_over.is_set():
            self.play_round(self.rounds)
            self.rounds += 1

    def read_everything_again(self):
        """With nothing but their keys, but for the agent, which keeps what it has."""
        for party in SHIPPER, *CARRIERS[:-1]:
            self.lose_folder(party)
            for round_ in range(self.rounds):
                self.read_results(party, round_)
        connection = self.connect_to_agent(PATIENCE_S)
        connection.request("GET", "/v1/results?from=0")
        events = (json.loads(line[5:]) for line in connection.getresponse() if line.startswith(b"data:"))
        self.note("stream", WITH_AN_AGENT, windows=list(itertools.islice(events, self.rounds)))
        connection.close()

    def finish(self):
        self.kill_agent()
        (self.machines.folder / "by_hand.jsonl").write_text("".join(json.dumps(event) + "\n" for event in self.events))


def may_stand(events):
    """By round and carrier: the price that was saved last, or that of a later command whose fate is not known."""
    prices = defaultdict(lambda: {None})
    for event in events:
        if event["event"] != "bid":
            continue
        key = event["round"], event["party"]
        if event["verdict"] == "saved":
            prices[key] = {event["price"]}
        elif event["verdict"] == "unknown" and not event["is_after_the_close"]:
            prices[key].add(event["price"])
    return prices


def breaches(events):
    """The shipper's first reading must be a price that may stand, and every other reading must agree with it."""
    allowed = may_stand(events)
    stood = {}
    closed = set()

    def judge(reader, round_, auction, public, private):
        carrier = CARRIERS[auction]
        if (round_, carrier) not in stood:
            stood[round_, carrier] = price = (private or {}).get("price")
            if price not in allowed[round_, carrier]:
                yield f"{price} stood for {carrier} in round {round_}, and not one of {allowed[round_, carrier]}"
        price = stood[round_, carrier]
        is_told = price and reader in (SHIPPER, carrier)
        want = {"winner": carrier if price else None, "second": None}, {"price": price} if is_told else None
        if (public, private or None) != want:
            yield f"{reader} read {public} and {private} for {carrier} in round {round_}, and not {want}"

    for event in events:
        party = event["party"]
        if event["event"] == "bid" and event["is_after_the_close"] and event["verdict"] == "saved":
            yield f"a bid of {party} was saved after the results of round {event['round']}"
        if event["event"] == "close":
            closed.add(event["round"])
        if event.get("verdict") == "refused" and event["round"] not in closed and party != OVER_ITS_QUOTA:
            yield f"a bid of {party} was refused before round {event['round']} was closed: {event['said']}"
        if event["event"] == "results":
            if [line["auction"] for line in event["lines"]] != list(range(len(CARRIERS))):
                yield f"{party} lacks results of round {event['round']}"
            for line in event["lines"]:
                yield from judge(party, line["round"], line["auction"], line.get("public"), line.get("private", {}).get(party))
        if event["event"] == "stream":
            if [window["round"] for window in event["windows"]] != sorted({round_ for round_, _ in stood}):
                yield "the agent's results have a gap, or repeat a round"
            for window in event["windows"]:
                if stood.get((window["round"], party)) and not window["auctions"]:
                    yield f"the agent does not show its win in round {window['round']}"
                for line in window["auctions"]:
                    yield from judge(party, window["round"], line["auction"], line["public"], line["private"])
                    yield from (f"{honest} is honest, and named in round {window['round']}" for honest in line["named"])


def summary(events):
    counts = Counter(event.get("verdict", event["event"]) for event in events)
    over_quota = sum("quota" in event.get("said", "") for event in events)
    rounds = len({event["round"] for event in events if event["event"] == "results"})
    return (
        f"by hand, in {rounds} rounds: {counts['saved']} saved, {counts['refused']} refused, "
        f"{counts['unknown']} unknown, {over_quota} over a quota, {counts['lost']} folders lost"
    )
