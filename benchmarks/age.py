#!/usr/bin/env python3
"""What an `admin` command, a restart and a new disk cost as a cluster ages. It needs Linux.

Usage: benchmarks/age.py BULKHEAD ROUNDS... [--cold]

Four operators run on loopback, from port 9600 on, and close empty rounds as fast as they can. At
each age it prints a line of JSON. With --cold, the operators have a cold store.
"""
import argparse
import json
import resource
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

OPERATORS = range(4)
ROLES = {"control": [], "worker": ["--index", "0"]}
FOLDERS = {"control": "control", "worker": "worker-0"}
CLOSED_AT_ONCE = 6
OFFER = '{"linehaul": 500, "fuel": 1, "transit": 9}'


class Site:
    def __init__(self, bulkhead: Path, folder: Path) -> None:
        self.bulkhead = bulkhead
        self.folder = folder
        self.nodes: dict[tuple[int, str], subprocess.Popen[bytes]] = {}

    def run(self, *words: str, check: bool = True) -> str:
        errors = None if check else subprocess.DEVNULL
        done = subprocess.run(
            [self.bulkhead, *words], cwd=self.folder, check=check, stdout=subprocess.PIPE, stderr=errors, text=True
        )
        return done.stdout.strip() if done.returncode == 0 else ""

    def admin(self, *words: str) -> None:
        keys = [f"--admin-key={n}=admin.key" for n in OPERATORS]
        self.run("admin", "--cluster=cluster.toml", *keys, *words)

    def start(self, n: int, role: str) -> None:
        command = [str(self.bulkhead), role, f"--config=operator-{n}/operator.toml", *ROLES[role]]
        self.nodes[n, role] = subprocess.Popen(command, cwd=self.folder, stderr=subprocess.DEVNULL)

    def kill(self, n: int, role: str) -> None:
        self.nodes[n, role].kill()
        self.nodes[n, role].wait()

    def make_folder(self, n: int, role: str, *options: str) -> None:
        shutil.rmtree(self.folder / f"operator-{n}" / FOLDERS[role], ignore_errors=True)
        self.run("folder", f"--config=operator-{n}/operator.toml", *ROLES[role], *options)

    def serves(self, n: int) -> bool:
        status = self.run("status", "--cluster=cluster.toml", f"--admin-key={n}=admin.key", check=False)
        return "serving 1 of 1" in status

    def found(self, is_cold: bool) -> None:
        admin = self.run("keygen", "--out=admin.key")
        sites = []
        for n in OPERATORS:
            key = self.run("keygen", f"--out=operator-{n}/identity.key")
            sites += ["--operator=127.0.0.1", f"--key={key}", f"--admin={admin}"]
        self.run("configure", ".", "--port=9600", *sites)
        (self.folder / "cold").mkdir()
        for n in OPERATORS:
            if is_cold:
                with (self.folder / f"operator-{n}/operator.toml").open("a") as file:
                    file.write('\n[cold_store]\nkeep_rounds = 16\nfolder = "../cold"\n')
            for role in ROLES:
                self.make_folder(n, role)
                self.start(n, role)
        rule = (Path(__file__).parent.parent / "examples/lane.bh").read_text()
        (self.folder / "lane.bh").write_text(rule.replace("committee 7 tolerating 2", "committee 4 tolerating 1"))
        self.admin("deploy", "lane.bh", "--name=lane", "--shards=1")
        key = self.run("bidder", "carrier", "init", "--cluster=cluster.toml", "--deployment=lane")
        self.admin("admit", "lane", f"carrier-0={key}")

    def close(self, number: int) -> None:
        self.admin("close", "lane", f"--round={number}")
        voucher = f"worker-0/journal-voucher-d0-r{number}-s0-0"
        wait_for(lambda: all((self.folder / f"operator-{n}" / voucher).exists() for n in OPERATORS))

    def measure(self, rounds: int, generation: int) -> dict[str, int]:
        """Processor time is a node's own, from its start until its operator serves again."""
        before_s = children_cpu_s()
        self.admin("circuits", "lane")
        figures = {"rounds": rounds, "admin_cpu_ms": round(1000 * (children_cpu_s() - before_s))}
        for role in ROLES:
            for disk in ("restarted", "new"):
                self.kill(0, role)
                if disk == "new":
                    self.make_folder(0, role, f"--replaces={generation}")
                wait_for(lambda: not self.serves(0))
                start_s = time.monotonic()
                self.start(0, role)
                wait_for(lambda: self.serves(0))
                figures[f"{disk}_{role}_ms"] = round(1000 * (time.monotonic() - start_s))
                # The clock that clock_getcpuclockid(3) gives.
                cpu_s = time.clock_gettime(~self.nodes[0, role].pid << 3 | 2)
                figures[f"{disk}_{role}_cpu_ms"] = round(1000 * cpu_s)
        # With another operator's worker down, this bid needs the new one's receipt.
        self.kill(1, "worker")
        (self.folder / "auctions.csv").write_text("shipper,miles\nshipper-0,100\n")
        self.admin("list", "lane", "auctions.csv", f"--round={rounds}")
        self.run("bidder", "carrier", f"--round={rounds}", "bid", "offers", "0", OFFER)
        self.start(1, "worker")
        wait_for(lambda: self.serves(1))
        return figures


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def wait_for(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.05)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bulkhead", type=Path)
    parser.add_argument("rounds", type=int, nargs="+")
    parser.add_argument("--cold", action="store_true")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = Site(arguments.bulkhead.resolve(), Path(folder))
        try:
            site.found(arguments.cold)
            closed = 0
            for generation, rounds in enumerate(sorted(arguments.rounds), 1):
                while closed < rounds:
                    closed = min(closed + CLOSED_AT_ONCE, rounds)
                    site.close(closed - 1)
                print(json.dumps(site.measure(rounds, generation)), flush=True)
        finally:
            for n, role in site.nodes:
                site.kill(n, role)


if __name__ == "__main__":
    main()
