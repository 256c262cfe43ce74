"""Shippers, carriers and a registrar who trade right through each close. A party makes one request at a time, from any of its folders."""

import itertools
import json
import random
import threading
import time
from collections import defaultdict
from typing import Any

from comparing import LANE_MILES
from folders import Folder, Party
from operators import Operators

LANES = 12
FAR = "2099-01-01T00:00:00Z"
TRIP = {"origin": "Norfolk, VA", "destination": "Reno, NV", "pickup": "2099-01-01", "equipment": "Van", "weight": 900}
TRUCK = {"fuel": 0, "transit": 1, "trailer": "Van", "payload": 45_000, "available": "2098-01-01"}
NETWORK = "core"
# So few bid in one auction that nearly every bid shows in its result.
INTEREST = 0.22
LOADS_A_ROUND = 9
# A request that is not saved by then stays pending, and its party goes on.
WAIT = "wait_ms=1200"


def dollars(cents: int) -> str:
    return f"{cents // 100}.{cents % 100:02}"


def accept_any_successor(folder: Folder) -> None:
    if successor := (folder.get("status") or {}).get("successor"):
        folder.ask("POST", "successor/accept", {"deployment": successor})


class Floor:
    """What all traders share."""

    def __init__(self, operators: Operators, seed: int) -> None:
        self.operators = operators
        self.note = operators.logbook.note
        self.seed = seed
        self.is_over = threading.Event()
        # While it is set, carriers hardly pause.
        self.haste = threading.Event()
        # No amount comes twice, so there are no ties, and a price shows which request stood.
        self.amounts = iter(random.Random(seed).sample(range(100_000, 400_000), 300_000))
        self.serials: defaultdict[int, itertools.count[int]] = defaultdict(lambda: itertools.count(1))
        self.carriers: list[str] = []


class Trader:
    def __init__(self, floor: Floor, party: Party) -> None:
        self.floor = floor
        self.party = party
        self.random = random.Random(f"{floor.seed} {party.name}")
        self.folder = party.folders[0]
        self.status: Any = None
        self.told_close = 0.0

    def trade(self) -> None:
        while not self.floor.is_over.is_set():
            if self.random.random() < 0.15 or self.folder not in self.party.folders:
                self.folder = self.random.choice(self.party.folders)
            asked = time.time()
            self.status = self.folder.get("status")
            if not self.status or not (window := self.status["window"]) or window["closes_in_ms"] is None:
                time.sleep(0.2)
                continue
            self.told_close = asked + window["closes_in_ms"] / 1000
            accept_any_successor(self.folder)
            self.act(window["round"], window["stage"])
            self.pause()

    def act(self, number: int, stage: int) -> None:
        raise NotImplementedError

    def pause(self) -> None:
        left_s = self.told_close - time.time()
        time.sleep(self.random.uniform(0.02, 0.5) if left_s < 2 else self.random.uniform(0.2, min(left_s - 1, 1.5)))

    def send(self, event: str, method: str, path: str, body: object = None, **fields: object) -> int:
        folder = self.folder
        sent = time.time()
        code, answer = folder.ask(method, path, body)
        self.floor.note(event, party=self.party.name, folder=folder.name, sent=sent, told_close=self.told_close, code=code, answer=answer, **fields)
        return code


class Carrier(Trader):
    """It bids, amends and withdraws by hand, says that it has no trucks or plenty, and confirms or drops."""

    def __init__(self, floor: Floor, party: Party) -> None:
        super().__init__(floor, party)
        self.listed: set[tuple[str, int]] = set()
        self.interests: dict[int, list[int]] = {}
        # The round, the stage and the told close of the window in which it last bid, until it hears that this has closed.
        self.window: tuple[int, int, float] | None = None

    def pause(self) -> None:
        if self.floor.haste.is_set():
            time.sleep(0.05)
        else:
            super().pause()

    def read_listing(self, number: int) -> None:
        asked = time.time()
        if not (listing := self.folder.get(f"rounds/{number}/auctions")):
            return
        self.listed.add((self.folder.name, number))
        shown = {it["auction"]: it["parameters"]["distance"] for it in listing if not it.get("hidden")}
        self.floor.note("listing", party=self.party.name, folder=self.folder.name, sent=asked, round=number, shown=list(shown.items()))
        self.interests.setdefault(number, [auction for auction in shown if self.random.random() < INTEREST])

    def act(self, number: int, stage: int) -> None:
        # The status goes by the clock, and cannot know that a close is about to move.
        if self.window and self.window[:2] < (number, stage):
            number, stage, self.told_close = self.window
        self.window = (number, stage, self.told_close) if self.bid(number, stage) in (200, 202) else None

    def bid(self, number: int, stage: int) -> int:
        if stage == 0 and (self.folder.name, number) not in self.listed:
            self.read_listing(number)
        if not (interests := self.interests.get(number)):
            return 0
        some = self.random.sample(interests, min(len(interests), self.random.randint(1, 3)))
        draw = self.random.random()
        wait = "wait_ms=20" if self.floor.haste.is_set() else WAIT
        if stage == 1:
            path = f"rounds/{number}/{'confirm' if draw < 0.6 else 'drop'}?{wait}"
            return self.send("bids", "POST", path, some, round=number, input="confirm", rows=[(it, draw < 0.6) for it in some])
        if draw < 0.02:
            withdrawn = [(it, None) for it in interests]
            return self.send("bids", "DELETE", f"rounds/{number}/bids?{wait}", round=number, input="offers", rows=withdrawn, is_floor=True)
        if draw > 0.97:
            # The round's first auction takes it, even if that is hidden.
            trucks = self.random.choice([0, 1000])
            fleet = [{"auction": 0, "value": {"trucks": trucks}}]
            return self.send("bids", "POST", f"rounds/{number}/bids/fleet?{wait}", fleet, round=number, input="fleet", rows=[(0, trucks)])
        rows = [(auction, None if draw < 0.27 else next(self.floor.amounts)) for auction in some]
        body = [{"auction": it} | ({"value": TRUCK | {"linehaul": dollars(cents)}} if cents else {"withdraw": True}) for it, cents in rows]
        return self.send("bids", "POST", f"rounds/{number}/bids/offers?{wait}", body, round=number, input="offers", rows=rows)


class StandingCarrier(Trader):
    """It makes a standing bid on one lane after another, on all its folders."""

    def __init__(self, floor: Floor, party: Party) -> None:
        super().__init__(floor, party)
        self.lanes: defaultdict[str, list[int]] = defaultdict(lambda: self.random.sample(range(LANES), LANES))
        self.next_round = 0

    def act(self, number: int, stage: int) -> None:
        version = self.status["deployment"]
        if number < self.next_round or not self.lanes[version]:
            return
        self.next_round = number + 3
        lane, cents, cap = self.lanes[version].pop(), next(self.floor.amounts), self.random.randint(1, 6)
        limits = {"distance": {"min": lane * LANE_MILES, "max": (lane + 1) * LANE_MILES - 1}}
        bid = {"input": "offers", "value": TRUCK | {"linehaul": dollars(cents)}, "limits": limits, "expires": FAR, "wins_max": cap, "only_suited": False}
        for folder in list(self.party.folders):
            code, _ = folder.ask("PUT", f"standing-bids/lane-{lane}?unmatched=true", bid, version)
            self.floor.note("standing", party=self.party.name, folder=folder.name, code=code, version=version, lane=lane, cents=cents, cap=cap)


class Shipper(Trader):
    """It posts loads, half of them to its network, which it keeps changing. Each load is later amended, or cancelled, or posted again."""

    def __init__(self, floor: Floor, party: Party) -> None:
        super().__init__(floor, party)
        self.posted_in = -1
        self.to_amend: list[int] = []
        self.to_cancel: list[int] = []
        self.to_repeat: list[Any] = []
        self.members: set[str] = set()
        self.change_network("add", self.random.sample(floor.carriers, len(floor.carriers) * 2 // 3))

    def act(self, number: int, stage: int) -> None:
        draw = self.random.random()
        if self.posted_in < number and draw < 0.4:
            self.posted_in = number
            self.post(number)
        elif draw < 0.45 and self.to_amend:
            reference, cents = self.random.choice(self.to_amend[-8:]), next(self.floor.amounts)
            self.send("terms", "PUT", f"loads/{reference}/terms?{WAIT}", {"terms": self.terms(cents)}, reference=reference, cents=cents)
        elif 0.45 < draw < 0.6 and self.to_cancel:
            reference = self.to_cancel.pop()
            self.send("cancel", "DELETE", f"loads/{reference}", reference=reference)
        elif 0.6 < draw < 0.7 and self.to_repeat:
            self.send_loads([self.random.choice(self.to_repeat[-8:])])
        elif 0.7 < draw < 0.85:
            carrier = self.random.choice(self.floor.carriers)
            self.change_network("remove" if carrier in self.members and draw < 0.79 else "add", [carrier])
        elif draw > 0.85 and (answer := self.folder.get("loads?limit=60")):
            self.floor.note("states", folder=self.folder.name, states=[(int(it["reference"]), it["state"]) for it in answer["loads"]])

    def terms(self, cents: int) -> object:
        return {"reserve": dollars(cents), "max_transit": 40}

    def post(self, number: int) -> None:
        lanes = [self.random.randrange(LANES) for _ in range(LOADS_A_ROUND)]
        references = [lane * LANE_MILES + next(self.floor.serials[lane]) for lane in lanes]
        last_round = number + self.random.randint(2, 5)
        loads = [{"reference": it, "cents": next(self.floor.amounts), "is_private": self.random.random() < 0.5, "last_round": last_round} for it in references]
        if self.send_loads(loads) == 200:
            self.to_amend += references[0::3]
            self.to_cancel += references[1::3]
            loads = loads[2::3]
        self.to_repeat += loads

    def send_loads(self, loads: list[Any]) -> int:
        rows = [
            {"reference": it["reference"], "parameters": TRIP | {"distance": it["reference"]}, "inputs": {"terms": self.terms(it["cents"])}}
            | ({"network": NETWORK} if it["is_private"] else {})
            for it in loads
        ]
        return self.send("post", "POST", f"loads?every=1&last_round={loads[0]['last_round']}&wait_ms=5000", rows, loads=loads)

    def change_network(self, change: str, carriers: list[str]) -> None:
        """It is repeated until it is made."""
        sent = time.time()
        method, path = ("POST", f"networks/{NETWORK}/{change}") if self.members else ("PUT", f"networks/{NETWORK}")
        while (code := self.folder.ask(method, path, carriers)[0]) != 200 and not self.floor.is_over.wait(0.3):
            self.folder = self.random.choice(self.party.folders)
            accept_any_successor(self.folder)
        self.members = self.members | set(carriers) if change == "add" else self.members - set(carriers)
        self.floor.note("network", party=self.party.name, sent=sent, code=code, members=sorted(self.members))


def keep_order(floor: Floor) -> None:
    """The registrar suspends one carrier after another near a close, and lifts that a round or two later."""
    operators = floor.operators
    chance = random.Random(floor.seed)

    def decide(*words: str) -> Any:
        time.sleep(max(0, (operators.window()["closes_in_ms"] or 0) / 1000 + chance.uniform(-0.8, 0.4)))
        sent = time.time()
        while not (said := operators.run("registrar", "desk", *words, may_fail=True)).startswith("{"):
            floor.note("undecided", words=words, said=said)
            time.sleep(0.5)
        return json.loads(said) | {"sent": sent}

    for carrier in itertools.cycle(chance.sample(floor.carriers, len(floor.carriers))):
        if floor.is_over.is_set():
            return
        floor.note("suspend", **decide("suspend", carrier, "--reason", "a drill"))
        time.sleep(chance.uniform(0.5, operators.period_s))
        floor.note("lift", **decide("lift", carrier))
