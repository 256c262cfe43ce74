#!/usr/bin/env python3
"""Trades by loads and standing bids, through every mishap of a folder and of the exchange, in an order that a seed picks.

At the end, each folder's awards, events and states must agree with the public record. The seed fixes the steps, but not the processes' timing.
"""

import argparse
import itertools
import random
import shutil
import signal
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from comparing import LANE_MILES, Orders, Standing, View, broken_orders, differing_keys, untruths
from exchange import PATIENCE_S, Exchange, until
from folders import Folder, add_folder, admitted, with_an_account

FAR = "2099-01-01T00:00:00Z"
LANES = 4
# The operators have forgotten a listing by then.
LONG_ABSENCE = 6
DEALS_MIN = 3
# What a close adds while awards are lacking. On a busy machine the closes could otherwise outrun the agents throughout.
RESPITE_S = 4


class Market:
    def __init__(self, exchange: Exchange, seed: int) -> None:
        self.exchange = exchange
        self.random = random.Random(seed)
        self.serials = itertools.count(1)
        self.orders = Orders()
        self.parties = [with_an_account(exchange, "shipper"), with_an_account(exchange, "carrier")]
        self.parties += [admitted(exchange, "shipper-0"), admitted(exchange, "carrier-0")]
        # Each shipper's loads that do not expire.
        self.lasting: dict[str, list[int]] = {party.name: [] for party in self.parties}
        self.cancelled: set[int] = set()
        # These ended with their version of the rule, and were then ordered anew.
        self.reordered: set[int] = set()

    def present(self) -> list[Folder]:
        return [folder for party in self.parties for folder in party.folders if not folder.rounds_away]

    def pick(self, role: str = "") -> Folder:
        """The bare keys may be revoked, and an account has a folder that is never away."""
        folder = self.random.choice([it for it in self.present() if it.party.name.startswith(role) and not it.party.is_revoked])
        until(f"{folder.name} knows the open round", folder.is_current)
        print(f"  at {folder.name}", flush=True)
        return folder

    def with_siblings(self, folder: Folder) -> list[Folder]:
        return [it for it in self.present() if it.party is folder.party and (self.random.random() < 0.7 or it is folder)]

    def send(self, folder: Folder, method: str, path: str, body: object = None) -> bool:
        status, answer = folder.ask(method, path, body)
        print(f"  {folder.name}: {method} {path} gives {status} {str(answer)[:200]}", flush=True)
        return status in (200, 202)

    def send_loads(self, folder: Folder, references: list[int], query: str) -> bool:
        print(f"  loads {references}")
        rows = [{"reference": it, "parameters": {"miles": it}, "inputs": {"terms": {"reserve": 900_000, "max_transit": 48}}} for it in references]
        return self.send(folder, "POST", f"loads?{query}", rows)

    def new_references(self) -> list[int]:
        return [self.random.randrange(LANES) * LANE_MILES + next(self.serials) for _ in range(3)]

    def add_loads(self) -> None:
        folder = self.pick("shipper")
        references = self.new_references()
        self.lasting[folder.party.name] += references
        for each in self.with_siblings(folder):
            self.send_loads(each, references, f"expires={FAR}")

    def add_loads_that_expire(self) -> None:
        folder = self.pick("shipper")
        self.send_loads(folder, self.new_references(), f"last_round={folder.status()['window']['round'] + 3}")

    def send_old_loads_again(self) -> None:
        folder = self.pick("shipper")
        query = f"expires={FAR}&repost={self.random.choice(['true', 'false'])}"
        for reference in self.lasting[folder.party.name][-6:]:
            if self.send_loads(folder, [reference], query) and reference not in self.cancelled and folder.status()["deployment"] != "lane":
                self.orders.ended.pop(reference, None)
                self.reordered.add(reference)

    def cancel_a_load(self) -> None:
        folder = self.pick("shipper")
        if references := self.lasting[folder.party.name][-6:]:
            reference = self.random.choice(references)
            if self.send(folder, "DELETE", f"loads/{reference}"):
                self.cancelled.add(reference)

    def resume_held_loads(self) -> None:
        for folder in self.present():
            held = {load["reference"] for load in (folder.get("loads?state=held") or {}).get("loads", [])}
            if wanted := sorted(held - self.cancelled - set(self.orders.ended)):
                self.send(folder, "POST", "loads/resume", wanted)

    def make_a_standing_bid(self) -> None:
        folder = self.pick("carrier")
        lane = self.random.randrange(LANES)
        bid = {
            "input": "offers",
            "value": {"linehaul": self.random.randrange(500, 900), "fuel": 1, "transit": 9},
            "limits": {"miles": {"min": lane * LANE_MILES, "max": (lane + 1) * LANE_MILES - 1}},
            "expires": FAR,
            "wins_max": (cap := self.random.randint(1, 3)),
        }
        older = set(self.orders.caps)
        for each in self.with_siblings(folder):
            standing = Standing(each.party.name, each.status()["deployment"], lane)
            if standing not in older:
                self.orders.caps[standing] = cap
                self.send(each, "PUT", f"standing-bids/lane-{lane}?unmatched=true", bid)

    def back_up(self) -> None:
        for folder in self.present():
            folder.back_up()

    def restore(self) -> None:
        for folder in self.with_siblings(self.pick()):
            if folder.backup.exists():
                folder.restore()

    def add_a_device(self, beside: Folder | None = None) -> None:
        party = (beside or self.pick()).party
        add_folder(self.exchange, party, f"{party.name}-{next(self.serials)}", self.exchange.version_of(self.exchange.open_round))

    def lose_a_disk(self) -> None:
        folder = self.pick()
        folder.kill()
        folder.party.folders.remove(folder)
        self.add_a_device(folder)

    def go_away(self) -> None:
        folder = self.pick()
        if folder.party.recovery_code and not any(it.party is folder.party and it is not folder for it in self.present()):
            self.add_a_device(folder)
        folder.kill()
        folder.rounds_away = LONG_ABSENCE

    def accept_the_successor(self) -> None:
        for folder in self.present():
            if self.random.random() < 0.5 and not folder.party.is_revoked and (successor := folder.status()["successor"]):
                self.send(folder, "POST", "successor/accept", {"deployment": successor})

    def offer_a_successor(self) -> None:
        self.exchange.offer_successor()

    def revoke(self) -> None:
        party = self.random.choice([it for it in self.parties if not it.recovery_code])
        print(f"  of {party.name}")
        self.exchange.run("admin", "revoke", "lane", party.name)
        party.is_revoked = True

    def refound(self) -> None:
        self.exchange.refound(lost=self.random.sample(range(7), 3))

    def steps(self) -> list[Callable[[], None]]:
        """Every kind comes in every run, and each of these pairs in its order."""
        pairs = [(self.back_up, self.restore)] * 2 + [(self.offer_a_successor, self.accept_the_successor), (self.refound, self.resume_held_loads)]
        steps: list[Callable[[], None]] = [self.revoke, self.add_loads_that_expire, self.accept_the_successor]
        steps += [self.add_a_device, self.lose_a_disk, self.go_away] * 2
        steps += [self.cancel_a_load, self.send_old_loads_again] * 3 + [self.add_loads] * 5 + [self.make_a_standing_bid] * 7
        self.random.shuffle(steps)
        for first, second in pairs:
            earlier, later = sorted(self.random.sample(range(len(steps)), 2))
            steps.insert(later, second)
            steps.insert(earlier, first)
        return [self.add_loads, self.make_a_standing_bid] * 2 + steps

    def play(self) -> None:
        for party in self.parties[:2]:
            self.add_a_device(party.folders[0])
        for step in self.steps():
            print(f"{step.__name__} in {self.exchange.open_round}", flush=True)
            step()
            if self.random.random() < 0.6:
                self.close()
        for _ in range(LONG_ABSENCE):
            self.make_a_standing_bid()
            self.close()

    def close(self) -> None:
        # Some closes come while the agents are still at work.
        time.sleep(self.random.choice([0, 0.3, 1.2]))
        if len(self.exchange.deals) < DEALS_MIN:
            time.sleep(RESPITE_S)
        self.exchange.close()
        for folder in [it for party in self.parties for it in party.folders if it.rounds_away]:
            folder.rounds_away -= 1
            if not folder.rounds_away:
                folder.start()
        for folder in self.present():
            for load in (folder.get("loads") or {}).get("loads", []):
                if load["state"] in ("cancelled", "expired") and load["reference"] not in self.reordered:
                    self.orders.ended.setdefault(load["reference"], f"{folder.name} called it {load['state']} in {self.exchange.open_round}")

    def faults_of_folders(self) -> list[str]:
        faults, views = [], []
        for folder in self.present():
            paths = ["awards", "events", "loads", "standing-bids"]
            answers = [folder.ask("GET", path) for path in paths]
            if failures := [f"{folder.name}: {path} gives {answer}" for path, answer in zip(paths, answers, strict=True) if answer[0] != 200]:
                faults += failures
                continue
            awards, events, loads, standing_bids = (answer for _, answer in answers)
            current = [it for it in loads["loads"] if it["state"] != "cancelled" or it["reference"] not in self.reordered]
            views.append(View(folder.party.name, folder.status()["deployment"], awards, events, current, standing_bids))
            faults += [f"{folder.name}: {untruth}" for untruth in untruths(views[-1], self.exchange.deals)]
        return [*faults, *differing_keys(views)]

    def faults(self) -> list[str]:
        deals = self.exchange.deals
        deadline = time.monotonic() + PATIENCE_S
        # A folder may still be catching up.
        while (faults := self.faults_of_folders()) and time.monotonic() < deadline:
            time.sleep(1)
        self.exchange.audit()
        faults += broken_orders(self.orders, deals)
        faults += [f"the record and the published results differ in {deal}" for deal in deals ^ self.exchange.audited]
        if len(deals) < DEALS_MIN:
            faults.append(f"only {len(deals)} loads were awarded, which shows too little")
        return faults


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path("target/release"), help="the folder with `bulkhead`")
    parser.add_argument("--seed", type=int, required=True)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    exchange = Exchange((arguments.bin / "bulkhead").resolve(), Path(tempfile.mkdtemp(prefix="market-")))
    print(f"seed {arguments.seed} runs in {exchange.folder}, which stays if it fails")
    try:
        exchange.start()
        market = Market(exchange, arguments.seed)
        market.play()
        faults = market.faults()
    finally:
        exchange.stop()
    if faults:
        print(f"seed {arguments.seed} failed:", *faults, sep="\n  ")
        return 1
    shutil.rmtree(exchange.folder)
    print(f"seed {arguments.seed} held: {len(exchange.deals)} awards, {len(market.present())} folders, up to {exchange.open_round}")
    return 0


if __name__ == "__main__":
    sys.exit(main())
