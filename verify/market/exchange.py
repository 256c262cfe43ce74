"""Seven operators on real processes, with one market whose rule gets new versions. Its windows close by hand."""

import json
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

RULE = Path(__file__).resolve().parents[2] / "examples/lane.bh"
# It never trades. Its folders read the listings and the record.
OBSERVER = "carrier-2"
PATIENCE_S = 120
CONFIGS = [("--config", f"cluster/operator-{operator}/operator.toml") for operator in range(7)]

Found = TypeVar("Found")


class Auction(NamedTuple):
    version: str
    round: int
    number: int


class Deal(NamedTuple):
    """An auction with a winner. Each load has its reference for its miles, so the public record shows which it was."""

    auction: Auction
    shipper: str
    reference: int
    carrier: str


def until(what: str, find: Callable[[], Found | None]) -> Found:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := find()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited in vain until {what}")
        time.sleep(0.1)
    return found


class Exchange:
    market = "lane"

    def __init__(self, binary: Path, folder: Path) -> None:
        self.binary = binary
        self.folder = folder
        self.cluster_file = folder / "cluster/cluster.toml"
        self.environment = os.environ | {"BULKHEAD_CLUSTER": str(self.cluster_file), "BULKHEAD_HEAVY_THREADS": "2", "BULKHEAD_LIGHT_THREADS": "2"}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.open_round = 0
        # Each version of the rule, by its first round.
        self.versions = {0: "lane"}
        # The id of the load that each auction of the record was a run of.
        self.loads: dict[Auction, int] = {}
        self.listed: dict[Auction, Any] = {}
        self.deals: set[Deal] = set()
        self.audited: set[Deal] = set()

    def run(self, *words: object, given: str = "", may_fail: bool = False) -> str:
        command = [str(word) for word in (self.binary, *words)]
        done = subprocess.run(command, env=self.environment, cwd=self.folder, input=given, capture_output=True, text=True, timeout=2 * PATIENCE_S)
        if done.returncode and not may_fail:
            raise RuntimeError(f"{' '.join(command[1:])}: {done.stderr}")
        return done.stderr if done.returncode else done.stdout.strip()

    def spawn(self, name: str, *words: object) -> None:
        command = [str(word) for word in (self.binary, *words)]
        with (self.folder / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(command, env=self.environment, cwd=self.folder, stdout=log, stderr=log, start_new_session=True)

    def kill(self, name: str) -> None:
        process = self.processes.pop(name)
        if name == "up":
            # It ends only after its nodes have let go of their folders.
            process.send_signal(signal.SIGINT)
        else:
            process.kill()
        process.wait()

    def stop(self) -> None:
        for name in list(self.processes):
            self.kill(name)

    def start(self) -> None:
        self.spawn("up", "up", "cluster", RULE)
        until("the cluster is up", lambda: "The cluster is up" in (self.folder / "up.log").read_text())
        shutil.copytree(self.folder / "cluster/bidders" / OBSERVER, self.folder / "observer")
        self.run("admin", "auditor", self.run("bidder", "observer", "init", *self.address()))
        self.run("admin", "registrar", "lane", self.run("bidder", "desk", "init", *self.address()), "carrier=2", "shipper=2")

    def address(self) -> list[object]:
        return ["--cluster", self.cluster_file, "--deployment", self.market]

    def version_of(self, number: int) -> str:
        return self.versions[max(first for first in self.versions if first <= number)]

    def offer_successor(self) -> None:
        """It must differ, since nobody is asked to accept the same program."""
        (self.folder / "next.bh").write_text(RULE.read_text().replace("output winner to all;", "output winner to all; output again to all = winner;"))
        self.run("admin", "succeed", "lane", self.folder / "next.bh")

    def begin_successor(self) -> None:
        """It holds from the first round that is not open."""
        self.run("admin", "succeed", "lane", self.folder / "next.bh", "--begin")
        self.versions[self.open_round + 2] = f"lane-{len(self.versions) + 1}"

    def close(self) -> None:
        """Ends the open round, and notes its deals."""
        number = self.open_round
        read = ("bidder", "observer", "--round", number)
        for row in map(json.loads, self.run(*read, "auctions").splitlines()):
            self.listed[Auction(self.version_of(number), number, row["auction"])] = row["parameters"]
        self.run("admin", "close", "lane")
        self.deals |= self.deals_in(number, self.run(*read, "results", "--all"))
        self.open_round += 1

    def rows_in(self, number: int, results: str) -> dict[Auction, Any]:
        return {Auction(self.version_of(number), number, row["auction"]): row for row in map(json.loads, results.splitlines())}

    def deals_in(self, number: int, results: str) -> set[Deal]:
        winners = {auction: row["public"]["winner"] for auction, row in self.rows_in(number, results).items()}
        return {Deal(it, self.listed[it]["shipper"], self.listed[it]["miles"], winner) for it, winner in winners.items() if winner}

    def audit(self) -> None:
        """Notes the deals of the public record."""
        record = self.folder / "record"
        self.run("audit", "--live", "observer", "--out", record)
        for number in range(self.open_round):
            for results in map(Path.read_text, record.glob(f"d*-r{number}-*/results.jsonl")):
                self.audited |= self.deals_in(number, results)
                self.loads |= {auction: row["load"] for auction, row in self.rows_in(number, results).items()}
        shutil.rmtree(record)

    def refound(self, lost: list[int]) -> None:
        """These operators lose their disks, and the rest follows the runbook."""
        for name in [it for it in self.processes if it.startswith(("up", "control-", "worker-"))]:
            self.kill(name)
        for folder in [self.folder / f"cluster/operator-{operator}/{node}" for operator in lost for node in ("control", "worker-0")]:
            shutil.rmtree(folder)
            folder.mkdir()
        self.resume(lost)
        for operator, config in enumerate(CONFIGS):
            self.spawn(f"control-{operator}", "control", *config)
            self.spawn(f"worker-{operator}", "worker", *config, "--index", 0)

    def resume(self, lost: list[int]) -> None:
        """All nodes are stopped, and these operators' folders are empty."""
        options = [(*config, "--exchange", "refounding") for config in CONFIGS]
        survivors = [operator for operator in range(7) if operator not in lost]
        [given_up, *_] = re.findall(r"--give-up (\w+)", self.run("refound", "report", *options[survivors[0]], may_fail=True))
        for operator in survivors:
            self.run("refound", "report", "--give-up", given_up, *options[operator])
        [plan] = re.findall(r"^plan (\w+)", self.run("refound", "plan", *options[survivors[0]]), re.MULTILINE)
        for operator in (survivors + lost)[:5]:
            self.run("refound", "sign", plan, *options[operator])
        for operator in range(7):
            self.run("refound", "finish", plan, *options[operator])
        shutil.rmtree(self.folder / "refounding")
