#!/usr/bin/env python3
"""Checks that `memory_mib` is a ceiling: a worker is killed whenever it passes it, and none ever must be. Nor may it pass `disk_mib`.

Each case admits as many parties as fill the capacity, with the default quotas. They use those up in both open rounds.
Meanwhile other parties ask one operator for replies and never read them. Then both rounds must be published.
It needs Linux, for /proc, and seven times --memory. The scratch files of `market` and `netting` take tens of GiB of disk.
So a case is given up before it fills the disk, and --auctions or --disk makes it smaller.
"""
import argparse
import contextlib
import os
import re
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
OPERATORS = range(7)
DEAF_PARTIES = 30
DEAF_OPERATOR = 3
MOVING_OPERATOR = 0
# On a full disk workers stop, which says nothing of their memory.
FREE_DISK_BYTES_MIN = 4 << 30


@dataclass
class Case:
    name: str
    program: str
    # Each role that bids, and how many members fill its share.
    roles: dict
    auctions: int
    # Admitted too, and send nothing.
    others: tuple = ()
    # Whether each sheet goes to only three operators, so that a worker holds 7/3 quotas of every party.
    split: bool = False
    # With `split`, the operator that gets a quota of its own as well, and so holds three.
    aim: int | None = None
    # With operators dead, prepared products need proofs, which are kept for laggards too.
    dead: tuple = ()
    # So many copies of the rule share the workers, each with an equal part. Each takes --memory more.
    deployments: int = 1
    # Whether the second round is closed while the first is still being cleared.
    backlog: bool = False
    # Whether one operator drains its worker while both rounds are full, so that a new one has to clear them.
    moves: bool = False


CASES = [
    Case("market", "examples/market.bh", {"carrier": 64, "shipper": 64}, 2000, dead=(5, 6)),
    Case("netting", "examples/business/netting.bh", {"member": 64}, 2000, others=("bank-0",)),
    Case("loops", "examples/business/dock_slots.bh", {"carrier": 64}, 2000),
    # Few auctions keep these quick. Most of their bids are amendments.
    Case("split", "examples/market.bh", {"carrier": 64, "shipper": 64}, 20, split=True),
    Case("aimed", "examples/market.bh", {"carrier": 64, "shipper": 64}, 20, split=True, aim=DEAF_OPERATOR),
    Case("one-auction", "examples/market.bh", {"carrier": 64, "shipper": 64}, 1, split=True),
    Case("two-rules", "examples/market.bh", {"carrier": 64, "shipper": 64}, 100, split=True, deployments=2),
    Case("backlog", "examples/market.bh", {"carrier": 64, "shipper": 64}, 100, split=True, backlog=True),
    Case("moved", "examples/market.bh", {"carrier": 64, "shipper": 64}, 20, split=True, moves=True),
]


class Site:
    """Seven operators in one folder, whose workers are killed and started again if they pass their memory."""

    def __init__(self, folder, options, deployments):
        self.folder = folder
        self.memory_mib = options.memory * deployments
        self.options = options
        self.environment = dict(os.environ, BULKHEAD_CLUSTER=str(folder / "cluster.toml"))
        self.controls = []
        # By operator and index.
        self.workers = {}
        self.drained = set()
        self.peak_mib = 0
        self.peak_disk_mib = 0
        self.kills = 0
        self.ended = threading.Event()
        self.watcher = threading.Thread(target=self.watch)

    def bulkhead(self, *words, check=True):
        command = [self.options.bin / "bulkhead", *map(str, words)]
        done = subprocess.run(command, cwd=self.folder, env=self.environment, capture_output=True, text=True)
        if check and done.returncode != 0:
            raise RuntimeError(f"bulkhead {' '.join(command[1:4])}: {done.stderr}")
        return done.stdout.strip()

    def start(self, operator, kind, index=0):
        with open(self.folder / f"operator-{operator}/{kind}.log", "a") as log:
            command = [self.options.bin / "bulkhead", kind, "--config", f"operator-{operator}/operator.toml"]
            command += ["--index", str(index)] * (kind == "worker")
            return subprocess.Popen(command, cwd=self.folder, stderr=log)

    def hostile(self, parties, *words):
        folders = [f"--folder={party}" for party in parties]
        return subprocess.Popen([self.options.bin / "bulkhead-lab", "hostile", *folders, *map(str, words)], cwd=self.folder)

    def up(self):
        admin = self.bulkhead("keygen", "--out", "admin.key")
        words = ["configure", ".", "--port", self.options.port, "--memory", self.memory_mib, "--disk", self.options.disk]
        for operator in OPERATORS:
            key = self.bulkhead("keygen", "--out", f"operator-{operator}/identity.key")
            words += ["--operator", "127.0.0.1", "--key", key, "--admin", admin]
        self.bulkhead(*words)
        for operator in OPERATORS:
            for node in [[], ["--index", 0]]:
                self.bulkhead("folder", "--config", f"operator-{operator}/operator.toml", *node)
            self.controls.append(self.start(operator, "control"))
            self.workers[operator, 0] = self.start(operator, "worker")

    def move(self, operator, deadline):
        """Gives an operator a second worker, and drains the first, which stays watched."""
        config = f"operator-{operator}/operator.toml"
        old, new = [f"127.0.0.1:{self.options.port + offset}" for offset in (2 * operator + 1, 2 * len(OPERATORS))]
        with open(self.folder / config, "a") as file:
            file.write(f'\n[[workers]]\naddress = "{new}"\nfolder = "worker-1"\n')
        self.bulkhead("folder", "--config", config, "--index", 1)
        self.workers[operator, 1] = self.start(operator, "worker", 1)
        self.bulkhead("drain", "--admin-key", f"{operator}=admin.key", old)
        self.drained.add((operator, 0))
        while not re.search(f"{new}.*serving 1 of 1", self.bulkhead("status", check=False)):
            if time.monotonic() > deadline or self.kills > 20:
                raise RuntimeError("the shard did not move")
            time.sleep(0.5)

    def admit(self, rule, parties):
        keys = []
        for party in parties:
            key = self.bulkhead("bidder", f"{rule}/{party}", "init", "--cluster", "cluster.toml", "--deployment", rule)
            keys.append(f"{party}={key}")
        return self.bulkhead("admin", "admit", rule, *keys)

    def watch(self):
        # The kernel's high-water mark misses no peak, however seldom it is read.
        while not self.ended.wait(0.05):
            for (operator, index), worker in list(self.workers.items()):
                found = re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{worker.pid}/status").read_text())
                mib = int(found[1]) >> 10 if found else 0
                self.peak_mib = max(self.peak_mib, mib)
                if mib > self.memory_mib or not found:
                    end(worker)
                    self.kills += 1
                    self.workers[operator, index] = self.start(operator, "worker", index)

    def measure_disks(self):
        """Scratch files have no name, so only a process's descriptors show them."""
        for (operator, index), worker in list(self.workers.items()):
            sizes = {}
            for path in [*Path(f"/proc/{worker.pid}/fd").glob("*"), *(self.folder / f"operator-{operator}").glob(f"worker-{index}/*/*")]:
                with contextlib.suppress(OSError):
                    status = path.stat()
                    sizes[status.st_dev, status.st_ino] = status.st_blocks * 512
            self.peak_disk_mib = max(self.peak_disk_mib, sum(sizes.values()) >> 20)

    def stored(self, round_):
        """Whether every worker has the round's record, and has let go of its sheets."""
        for operator, index in self.workers.keys() - self.drained:
            journals = [path.name for path in (self.folder / f"operator-{operator}/worker-{index}").glob(f"**/journal-*-r{round_}-*")]
            if not journals or not all(name.startswith("journal-record") for name in journals):
                return False
        return True

    def down(self):
        self.ended.set()
        if self.watcher.is_alive():
            self.watcher.join()
        for process in [*self.controls, *self.workers.values()]:
            end(process)


def end(process):
    process.kill()
    process.wait()


def deploy(case, site, rule):
    """Gives each role's folders, and their quota."""
    sizes = ["--memory", site.options.memory, "--disk", site.options.disk // case.deployments]
    site.bulkhead("admin", "deploy", ROOT / case.program, "--name", rule, *sizes)
    (site.folder / "auctions.csv").write_text("auction\n" + "".join(f"{n}\n" for n in range(case.auctions)))
    for round_ in (0, 1):
        site.bulkhead("admin", "list", rule, "auctions.csv", "--round", round_)
    if case.others:
        site.admit(rule, case.others)
    crowds = []
    for role, count in case.roles.items():
        parties = [f"{role}-{number}" for number in range(count)]
        quota = re.search(r"(\d+) bids, (\d+) sheets, (\d+) slots", site.admit(rule, parties)).groups()
        crowds.append(([f"{rule}/{party}" for party in parties], *map(int, quota)))
    return crowds


def play(case, site, patience_s):
    """Gives the number of bids in one round's quotas."""
    rules = [f"rule-{number}" for number in range(case.deployments)]
    crowds = [crowd for rule in rules for crowd in deploy(case, site, rule)]
    for operator in case.dead:
        end(site.workers.pop((operator, 0)))
    site.watcher.start()

    for round_ in (0, 1):
        for parties, bids, sheets, slots in crowds:
            words = [f"--round={round_}", f"--auctions={case.auctions}", f"--bids={bids}", f"--sheets={sheets}"]
            if case.aim is not None:
                words.append(f"--aim={case.aim}")
            if site.hostile(parties, "fill", *words, f"--slots={slots}", *["--split"] * case.split).wait() != 0:
                raise RuntimeError("a party could not use up its quota")
    deaf = site.hostile(crowds[0][0][:DEAF_PARTIES], "deaf", DEAF_OPERATOR)
    try:
        deadline = time.monotonic() + patience_s
        if case.moves:
            site.move(MOVING_OPERATOR, deadline)
        for round_ in (0, 1):
            for rule in rules:
                site.bulkhead("admin", "close", rule, "--round", round_)
            while not (site.stored(round_) or case.backlog and round_ == 0):
                site.measure_disks()
                if time.monotonic() > deadline or site.kills > 20:
                    raise RuntimeError(f"round {round_} was not stored everywhere")
                if shutil.disk_usage(site.folder).free < FREE_DISK_BYTES_MIN:
                    raise RuntimeError(f"the disk is nearly full in round {round_}; point TMPDIR at a larger one")
                time.sleep(0.5)
    finally:
        end(deaf)
    return sum(len(parties) * bids for parties, bids, _, _ in crowds)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=ROOT / "target/release", help="the folder with both programs")
    parser.add_argument("--memory", type=int, default=512, metavar="MIB")
    parser.add_argument("--disk", type=int, default=4 << 20, metavar="MIB", help="what the operators state")
    parser.add_argument("--port", type=int, default=24000, help="the first of those that the operators listen on")
    parser.add_argument("--patience", type=int, default=1800, metavar="SECONDS", help="for clearing both rounds")
    parser.add_argument("--auctions", type=int, metavar="N", help="list no more, which is quicker; the other bids become amendments")
    parser.add_argument("--logs", type=Path, metavar="DIR", help="where to keep the nodes' logs")
    parser.add_argument("--only", nargs="+", default=[case.name for case in CASES], choices=[case.name for case in CASES])
    options = parser.parse_args()
    options.bin = options.bin.resolve()

    failures = 0
    for case in CASES:
        if case.name not in options.only:
            continue
        case.auctions = min(case.auctions, options.auctions or case.auctions)
        with tempfile.TemporaryDirectory() as folder:
            site = Site(Path(folder), options, case.deployments)
            start = time.monotonic()
            try:
                site.up()
                outcome = f"quotas of {play(case, site, options.patience):,} bids"
                failures += site.kills > 0 or site.peak_disk_mib > options.disk
            except RuntimeError as error:
                outcome = f"BROKEN: {error}"
                failures += 1
            finally:
                site.down()
                if options.logs:
                    (options.logs / case.name).mkdir(parents=True, exist_ok=True)
                    for log in site.folder.glob("operator-*/*.log"):
                        shutil.copy(log, options.logs / case.name / f"{log.parent.name}-{log.name}")
        seconds = time.monotonic() - start
        peaks = f"peak {site.peak_mib} of {site.memory_mib} MiB, and {site.peak_disk_mib} MiB of disk"
        print(f"{case.name}: {outcome}; {peaks}, {site.kills} kills, {seconds:.0f} s", flush=True)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
