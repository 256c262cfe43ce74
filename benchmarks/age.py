#!/usr/bin/env python3
"""What an `admin` command, a restart and a new disk cost as a cluster ages. It needs Linux.

Usage: benchmarks/age.py BULKHEAD PASS_ROUNDS ROUNDS... [--cold] [--folder DIR]

PASS_ROUNDS is what `cargo build --release -p bulkhead --example pass_rounds` builds.

Four operators run on loopback, from port 9600 on, and close rounds as fast as they can. Round 0 has
an award. Each of the others has a listed auction, and no bids. At each age it proves that
award, and prints a line of JSON. With --cold, the operators have a cold store. With --folder, their
files and logs are kept there. Put it, or else TMPDIR, on /dev/shm, or flushes set the pace.

Workers pause before they store a record, which allows ten rounds a second. A build in which `LULL`
(crates/worker/src/shard/lifecycle.rs) is 1 ms ages nearly three times as fast.
"""
import argparse
import json
import re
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
CHECKPOINT_ROUNDS = 32
KEEP_ROUNDS = 16
# The operator whose nodes are never restarted.
STEADY = 2
TERMS = '{"reserve": 900, "max_transit": 48}'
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
        with (self.folder / f"operator-{n}/{role}.log").open("a") as log:
            self.nodes[n, role] = subprocess.Popen(command, cwd=self.folder, stderr=log)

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
                    file.write(f'\n[cold_store]\nkeep_rounds = {KEEP_ROUNDS}\nfolder = "../cold"\n')
            for role in ROLES:
                self.make_folder(n, role)
                self.start(n, role)
        rule = (Path(__file__).parent.parent / "examples/lane.bh").read_text()
        (self.folder / "lane.bh").write_text(rule.replace("committee 7 tolerating 2", "committee 4 tolerating 1"))
        self.admin("deploy", "lane.bh", "--name=lane", "--shards=1")
        for party in ("carrier", "shipper"):
            key = self.run("bidder", party, "init", "--cluster=cluster.toml", "--deployment=lane")
            self.admin("admit", "lane", f"{party}-0={key}")
        (self.folder / "auctions.csv").write_text("shipper,miles\nshipper-0,100\n")
        self.admin("list", "lane", "auctions.csv", "--round=0")
        self.run("bidder", "shipper", "--round=0", "bid", "terms", "0", TERMS)
        self.run("bidder", "carrier", "--round=0", "bid", "offers", "0", OFFER)

    def settle(self, rounds: int, is_cold: bool) -> None:
        """Vouchers and cold stores lag behind rounds at this pace."""
        self.admin("list", "lane", "auctions.csv", f"--round={rounds}")
        for n in OPERATORS:
            worker = self.folder / f"operator-{n}/worker-0"
            wait_for((worker / f"journal-voucher-d0-r{rounds - 1}-s0-0").exists)
            while is_cold and len(list(worker.glob("journal-record-*"))) > 3 * KEEP_ROUNDS:
                time.sleep(1)

    def sizes(self) -> dict[str, int]:
        figures = {}
        for role, name in FOLDERS.items():
            folder = self.folder / f"operator-{STEADY}" / name
            status = Path(f"/proc/{self.nodes[STEADY, role].pid}/status").read_text()
            figures[f"{role}_memory_kib"] = int(status.split("RssAnon:")[1].split()[0])
            figures[f"{role}_disk_kib"] = kib_in(folder)
            figures[f"{role}_journals"] = len(list(folder.glob("journal-*")))
        log = (self.folder / f"operator-{STEADY}/control.log").read_text()
        figures["snapshot_bytes"] = int([0, *re.findall(r"snapshot-certified.* bytes=(\d+)", log)][-1])
        return figures

    def prove_first_award(self) -> int:
        start_s = time.monotonic()
        (self.folder / "award.json").write_text(self.run("bidder", "carrier", "--round=0", "prove", "award", "0"))
        if "900" not in self.run("verify", "award.json", "--cluster=cluster.toml"):
            raise SystemExit("the award of round 0 has another price")
        return round(1000 * (time.monotonic() - start_s))

    def measure(self, rounds: int, generation: int) -> dict[str, int]:
        """Processor time is a node's own, from its start until its operator serves again."""
        before_s = children_cpu_s()
        self.admin("circuits", "lane")
        figures = {"rounds": rounds, "admin_cpu_ms": round(1000 * (children_cpu_s() - before_s))}
        figures |= self.sizes()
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
        start_s = time.monotonic()
        self.run("bidder", "carrier", f"--round={rounds}", "bid", "offers", "0", OFFER)
        figures["first_bid_ms"] = round(1000 * (time.monotonic() - start_s))
        self.start(1, "worker")
        wait_for(lambda: self.serves(1))
        figures["first_award_proved_ms"] = self.prove_first_award()
        return figures


def kib_in(folder: Path) -> int:
    # It complains of the files that go while it counts.
    return int(subprocess.run(["du", "-sk", folder], check=False, capture_output=True).stdout.split()[0])


def children_cpu_s() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def wait_for(condition: Callable[[], bool]) -> None:
    while not condition():
        time.sleep(0.05)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("bulkhead", type=Path)
    parser.add_argument("pass_rounds", type=Path)
    parser.add_argument("rounds", type=int, nargs="+")
    parser.add_argument("--cold", action="store_true")
    parser.add_argument("--folder", type=Path)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        site = Site(arguments.bulkhead.resolve(), arguments.folder or Path(folder))
        site.folder.mkdir(parents=True, exist_ok=True)
        try:
            site.found(arguments.cold)
            closed = 0
            for generation, rounds in enumerate(sorted(arguments.rounds), 1):
                start_s = time.monotonic()
                # The vouchers that lag must not count as blocks since the last checkpoint.
                for end in (rounds - 2 * CHECKPOINT_ROUNDS, rounds):
                    if end > closed:
                        passing = [arguments.pass_rounds.resolve(), str(closed), str(end)]
                        subprocess.run(passing, cwd=site.folder, check=True)
                        site.settle(end, arguments.cold)
                        closed = end
                ageing = {"ageing_s": round(time.monotonic() - start_s)}
                print(json.dumps(site.measure(rounds, generation) | ageing), flush=True)
        finally:
            for n, role in site.nodes:
                site.kill(n, role)


if __name__ == "__main__":
    main()
