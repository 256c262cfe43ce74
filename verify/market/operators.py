"""The exchange of a storm: stock operators with two workers and a spare, each with its own disk, clock and network namespace."""

import importlib
import json
import re
import shutil
import sys
import time
from pathlib import Path
from typing import Any

import switch
from exchange import RULE, Exchange, until
from folders import Folder, Party
from logbook import Logbook

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "history"))
machines: Any = importlib.import_module("machines")
mishaps: Any = importlib.import_module("mishaps")
trials: Any = importlib.import_module("trials")

EVERYONE = list(range(7))
SHARDS = 2


class Operators(Exchange):
    def __init__(self, binaries: Path, folder: Path, market: str, period_s: int, cheats: dict[int, str]) -> None:
        super().__init__(binaries / "bulkhead", folder)
        self.market = market
        self.rule = RULE.with_stem(market)
        self.period_s = period_s
        self.honest = [operator for operator in EVERYONE if operator not in cheats]
        self.logbook = Logbook(folder / "storm.jsonl")
        switch.build()
        machines.DISK_MIB = 1024
        self.machines = machines.Machines(folder / "cluster", binaries, SHARDS + 1, cheats, switch.ADDRESSES[:7])
        self.logbook.note("storm", market=market, period_s=period_s, cheats=cheats)

    def start(self) -> None:
        self.machines.set_policy(EVERYONE, "spares", 1)
        self.machines.set_policy(EVERYONE, "checkpoint_rounds", 8)
        trials.give_own_clocks(self.machines)
        for operator in EVERYONE:
            self.machines.prefixes[operator] += switch.entry(operator)
        self.machines.start(EVERYONE)
        self.machines.await_ready(self.honest)
        self.run("admin", "deploy", self.rule, "--shards", SHARDS)
        self.run("admin", "registrar", self.market, self.run("bidder", "desk", "init", *self.address()), "carrier=8", "shipper=4")
        # It never trades, and nothing befalls it.
        [self.observer] = self.admit(["carrier-999"])[0].folders

    def admit(self, names: list[str]) -> list[Party]:
        """Bare keys, with one folder each."""
        self.run("admin", "admit", self.market, *(f"{name}={self.run('bidder', name, 'init', *self.address())}" for name in names))
        for name in names:
            shutil.copytree(self.folder / name, self.folder / "keys" / name)
        return [Folder(self, Party(name, None), name).party for name in names]

    def schedule(self) -> None:
        self.run("admin", "schedule", self.market, "--period", self.period_s, "--first-close", int(time.time()) + self.period_s)

    def window(self) -> Any:
        return until("a window is open", lambda: self.observer.status()["window"])

    def published_round(self) -> int:
        return int((self.observer.status()["latest_results"] or {"round": -1})["round"])

    def statuses(self) -> list[Any]:
        return [json.loads(line) for line in self.machines.attempt("status", "--json")[1].splitlines() if line.startswith("{")]

    def replace_folders(self, operator: int) -> None:
        """Its nodes are killed, and get empty folders."""
        status = next(it for it in self.statuses() if it["operator"] == operator)
        numbers = {it["address"]: it["folder"] for it in status["workers"]}
        self.machines.kill([operator])
        for node, number in zip(self.machines.nodes([operator]), [status["folder"], *map(numbers.get, self.machines.worker_addresses(operator))], strict=True):
            shutil.rmtree(self.machines.data(node))
            self.machines.make_folder(node, "--replaces", number)

    def vouch(self) -> None:
        """Each administrator types what its status asks for. No disk may be from a backup."""
        for operator in EVERYONE:
            key = ("--admin-key", f"{operator}=admin.key")
            for number in re.findall(r"bulkhead vouch (\d+)", self.machines.attempt("status", *key)[1]):
                self.machines.attempt("vouch", number, *key)
                self.logbook.note("vouched", operator=operator)

    def stop(self) -> None:
        super().stop()
        self.machines.remove()
