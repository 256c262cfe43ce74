#!/usr/bin/env python3
"""Upgrades real operators, rotates a key and replaces an operator under load, and holds the history against the promises.

Two operators lie throughout. Others are killed, paused and wiped in the rush before a close. Liars keep their sheets,
so no saved bid may be lost, although an empty disk beside them is a third fault.

Unlike rolling.py, this runs binaries that have no probes. The next release differs from this tree in a marked circuit
and a protocol version. It is built into the folder of --next, unless it is there already. Exits as history.py does.
"""

import argparse
import importlib
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rolling import EDITS, LIARS, Json, releases, renaming

faults: Any = importlib.import_module("faults")

OPERATORS = range(7)
ROTATED = 2
REPLACED = 3
RULE = faults.ROOT / "examples/lane.bh"


@dataclass(frozen=True)
class Market:
    rounds: int
    window_s: int
    workers: int
    # So many steps follow one another from each rush.
    steps_a_round: int


MARKETS = {"small": Market(18, 10, 2, 1), "tidewater": Market(9, 15, 2, 2), "region": Market(4, 60, 2, 4)}


class Site:
    """Seven operators on loopback, with the default settings."""

    def __init__(self, folder: Path, stock: Path, workers: int) -> None:
        self.folder = folder
        self.tools = stock
        self.builds = dict.fromkeys(OPERATORS, stock)
        self.nodes = {"control": [], **{f"worker-{index}": ["--index", str(index)] for index in range(workers)}}
        self.processes: dict[int, list[subprocess.Popen[bytes]]] = {}
        self.port: int = releases.free_ports(8 * len(self.nodes))

    def say(self, *words: object, check: bool = True) -> str:
        run = subprocess.run([self.tools / "bulkhead", *map(str, words)], cwd=self.folder, capture_output=True, text=True, timeout=300)
        assert run.returncode == 0 or not check, f"{words}: {run.stderr}"
        return run.stdout.strip()

    def found(self) -> None:
        options = ["--port", self.port, "--workers-per-host", len(self.nodes) - 1]
        admin = self.say("keygen", "--out", "admin.key")
        for operator in OPERATORS:
            options += ["--operator", "127.0.0.1", "--admin", admin, "--root", self.say("keygen", "--out", f"root-{operator}.key")]
        self.say("configure", ".", *options)
        for operator in OPERATORS:
            self.make_folders(operator, {})
            self.start(operator)
        for operator in OPERATORS:
            self.await_back(operator)

    def make_folders(self, operator: int, replaces: dict[str, str]) -> None:
        for node, index in self.nodes.items():
            shutil.rmtree(self.folder / f"operator-{operator}" / node, ignore_errors=True)
            options = ["--replaces", replaces[node]] if node in replaces else []
            self.say("folder", "--config", f"operator-{operator}/operator.toml", *index, *options)

    def start(self, operator: int) -> None:
        home = self.folder / f"operator-{operator}"
        binary, *fault = ["bulkhead-lab", "--fault=lie"] if operator in LIARS else ["bulkhead"]
        for node, index in self.nodes.items():
            words = [str(self.builds[operator] / binary), node.split("-")[0], "--config", str(home / "operator.toml")]
            with open(home / f"{node}.log", "ab") as log:
                self.processes.setdefault(operator, []).append(subprocess.Popen([*words, *index, *fault], stderr=log))

    def signal(self, operator: int, number: int) -> None:
        for process in self.processes[operator]:
            process.send_signal(number)

    def kill(self, *operators: int, is_retired: bool = False) -> None:
        for operator in operators:
            self.signal(operator, signal.SIGKILL)
        codes = {process.wait() for operator in operators for process in self.processes.pop(operator)}
        assert codes <= {-signal.SIGKILL, *[3] * is_retired}, f"a node of {operators} ended by itself: {codes}"

    def statuses(self) -> list[Json]:
        return [json.loads(line) for line in self.say("status", "--json", check=False).splitlines()]

    def await_status(self, what: str, holds: Callable[[Json], object]) -> Json:
        status: Json = releases.wait_for(what, lambda: next(filter(holds, self.statuses()), None))
        return status

    def await_back(self, operator: int) -> Json:
        """Until it serves all its shards, and the log has its release."""
        version = subprocess.check_output([self.builds[operator] / "bulkhead", "--version"], text=True)

        def is_back(status: Json) -> bool:
            logged = dict(status["releases"]).get(operator)
            serves = all(worker["alive"] and worker["serving"] == len(worker["shards"]) for worker in status["workers"])
            is_ready = status["operator"] == operator and status["phase"] == "ready"
            return bool(is_ready and serves and logged and logged["name"] in re.split(r"[ ,\n]", version))

        return self.await_status(f"operator {operator} is back", is_back)


class Upkeep:
    """The runbook's procedures, one after another."""

    def __init__(self, site: Site, next_build: Path, chance: random.Random) -> None:
        self.site = site
        self.stock = site.tools
        self.next_build = next_build
        self.chance = chance
        self.first_protocol = site.await_back(0)["protocol"]
        # As history.py takes them.
        self.new_keys: list[str] = []

    def steps(self) -> list[Callable[[], None]]:
        return [
            self.upgrade_the_leaver,
            self.upgrade_all_but_one,
            self.replace_the_leaver,
            self.upgrade_the_newcomer,
            self.rotate_a_key,
            self.pause_one,
            self.wipe_one,
            self.pause_one,
            self.kill_all,
        ]

    def await_the_rush(self) -> None:
        def has_time_left(status: Json) -> bool:
            return any((it["closes"] or 0) / 1e6 > time.time() + 1 for it in status["deployments"])

        close_s = self.site.await_status("a close is ahead", has_time_left)["deployments"][-1]["closes"] / 1e6
        time.sleep(max(0, close_s - time.time() + self.chance.uniform(-1, 0.3)))

    def upgrade(self, operator: int) -> Json:
        self.site.kill(operator)
        self.site.builds[operator] = self.next_build
        self.site.start(operator)
        return self.site.await_back(operator)

    def upgrade_the_leaver(self) -> None:
        self.upgrade(REPLACED)

    def upgrade_all_but_one(self) -> None:
        for operator in self.chance.sample([0, 1, 2, 4, 5], 5):
            self.upgrade(operator)

    def take_new_key(self, operator: int, key: str) -> None:
        """Its control node must stop by itself first."""
        site = self.site
        assert site.processes[operator][0].wait(timeout=releases.PATIENCE_S) == 3, "a retired key's node must exit with 3"
        site.kill(operator, is_retired=True)
        open_round = max(it["open"]["round"] for status in site.statuses() for it in status["deployments"])
        # The round after the first open one takes bids too.
        self.new_keys.append(f"--new-key={operator}:{key}:{open_round + 2}")
        (site.folder / "new.key").replace(site.folder / f"operator-{operator}/identity.key")
        site.say("roster", "update")

    def replace_the_leaver(self) -> None:
        """The leaver had the next release and the newcomer has not, so the other six must raise nothing."""
        site = self.site
        key = site.say("keygen", "--out", "new.key")
        root = site.say("keygen", "--out", "new-root.key")
        addresses = [f"127.0.0.1:{site.port + 7 * len(site.nodes) + index}" for index in range(len(site.nodes))]
        gateways = [f"--gateway={address}" for address in addresses[1:]]
        said = site.say("admin", "replace", REPLACED, "--key", key, "--root", root, "--control", addresses[0], *gateways)
        self.take_new_key(REPLACED, key)
        self.require_nothing_raised(self.upgrade(6))

        settings = site.folder / f"operator-{REPLACED}/operator.toml"
        settings.write_text(re.sub(r'(?m)^address = ".*"', lambda _: f'address = "{addresses.pop(0)}"', settings.read_text()))
        site.make_folders(REPLACED, {"control": re.findall(r"replaces (\d+)", said)[0]})
        site.builds[REPLACED] = self.stock
        site.start(REPLACED)
        self.require_nothing_raised(site.await_back(REPLACED))

    def require_nothing_raised(self, status: Json) -> None:
        assert status["protocol"] == self.first_protocol, "a leaver's release has raised the protocol"
        assert status["deployments"][0]["circuits"]["serial"] == 0, "a leaver's release has moved the circuits"

    def upgrade_the_newcomer(self) -> None:
        self.site.tools = self.next_build
        status = self.upgrade(REPLACED)
        assert status["protocol"] == self.first_protocol + 1, "all seven have the next protocol, and it was not raised"
        assert all(it["circuits"]["serial"] == 1 for it in status["deployments"]), "all seven have the next circuits, and they are not used"

    def rotate_a_key(self) -> None:
        site = self.site
        key = site.say("keygen", "--out", "new.key")
        site.say("roster", "sign", ROTATED, "--root", f"root-{ROTATED}.key", "--key", "new.key", "--out", "rotation.json")
        site.say("roster", "rotate", "rotation.json")
        self.take_new_key(ROTATED, key)
        site.start(ROTATED)
        site.await_back(ROTATED)

    def pause_one(self) -> None:
        self.site.signal(5, signal.SIGSTOP)
        time.sleep(3)
        self.site.signal(5, signal.SIGCONT)

    def wipe_one(self) -> None:
        self.site.kill(0)
        self.site.make_folders(0, dict.fromkeys(self.site.nodes, "1"))
        self.site.start(0)
        self.site.await_back(0)

    def kill_all(self) -> None:
        self.site.kill(*OPERATORS)
        for operator in OPERATORS:
            self.site.start(operator)
        for operator in OPERATORS:
            self.site.await_back(operator)


def build_next(folder: Path) -> None:
    if (folder / "bulkhead-lab").exists():
        return
    built = releases.build_edited(folder / "tree", [*EDITS["circuit"], *EDITS["protocol"], renaming("next")], "--release", "--bins")
    for binary in ["bulkhead", "bulkhead-lab"]:
        shutil.copy(built.with_name("release") / binary, folder)


def play(upkeep: Upkeep, market: Market) -> None:
    site = upkeep.site
    options = f"--cluster cluster.toml --window {market.window_s} --shards {market.workers} --patience {releases.PATIENCE_S}"
    options += " --for-rtt-ms 60 --for-mbit 1000 --any-network --follow miles"
    # This deployment takes no bids. It shows when the log moves to other circuits by itself.
    site.say("admin", "deploy", RULE, "--name", "idle")
    # The player ends by reading the log, which it cannot do beyond a protocol that it lacks.
    words = [str(upkeep.next_build / "bulkhead"), "run", str(RULE), "workload", "--out", "out", *options.split()]
    with open(site.folder / "log", "ab") as log:
        player = subprocess.Popen(words, cwd=site.folder, stdout=log, stderr=log)
    try:
        site.await_status("the load is deployed", lambda status: len(status["deployments"]) == 2)
        for number, step in enumerate(upkeep.steps()):
            if number % market.steps_a_round == 0:
                upkeep.await_the_rush()
            assert player.poll() is None, f"the load ended before {step.__name__}"
            start = time.monotonic()
            step()
            print(f"{step.__name__} took {time.monotonic() - start:.1f} s", flush=True)
        assert player.wait() == 0, (site.folder / "log").read_text()[-400:]
    finally:
        player.kill()
        player.wait()


def check(upkeep: Upkeep, market: Market) -> int:
    folder = upkeep.site.folder
    for log in folder.glob("operator-*/*.log"):
        kept = folder / "out/disks" / log.parent.name
        kept.mkdir(parents=True, exist_ok=True)
        shutil.copy(log, kept)
    liars = ",".join(map(str, LIARS))
    options = f"out --workload workload --window {market.window_s} --many-faulty --cheaters {liars} --must-name {liars}"
    history = subprocess.run([sys.executable, faults.CHECKS / "history.py", *options.split(), *upkeep.new_keys], cwd=folder)
    upkeep.site.say("audit", "out")
    return history.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=faults.ROOT / "target/release", help="where the two binaries are")
    parser.add_argument("--next", type=Path, default=faults.ROOT / "target/next", help="where those of the next release are")
    parser.add_argument("--market", choices=list(MARKETS), default="tidewater")
    parser.add_argument("--seed", type=int, default=0, help="picks the load, the order of the upgrades and the moments")
    arguments = parser.parse_args()
    build_next(arguments.next.resolve())

    market = MARKETS[arguments.market]
    folder = Path(tempfile.mkdtemp(prefix="bulkhead-upkeep-"))
    print(f"the run is in {folder}, which is kept if it fails", flush=True)
    is_region = arguments.market == "region"
    name = f"upkeep-{arguments.seed}"
    schedule = faults.Schedule(name, "lane", market.rounds, "", window_s=market.window_s, region=is_region, real_pace=is_region)
    faults.write_workload(schedule, folder / "workload", arguments.market == "small")
    site = Site(folder, arguments.bin.resolve(), market.workers)
    try:
        site.found()
        upkeep = Upkeep(site, arguments.next.resolve(), random.Random(arguments.seed))
        play(upkeep, market)
    finally:
        site.kill(*site.processes)
    code = check(upkeep, market)
    if code == 0:
        shutil.rmtree(folder)
    return code


if __name__ == "__main__":
    sys.exit(main())
