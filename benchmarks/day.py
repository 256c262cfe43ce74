#!/usr/bin/env python3
"""Plays a market of `lane` in short rounds for as long as you like, and shows what grows.

A day has a night of empty rounds, a wave of loads, and one round with five times as many. At scale 1 that is Region's flow.
Each node is its own process, with real quotas and a cold store. Every party runs the product's client, and each result that
it reads is checked against the sheets that were saved. It prints a line for each stretch of rounds, each unsaved sheet, and a summary.
It exits with 1 if a result is wrong or missing. Otherwise it exits with 3 if a planned sheet was not saved, or the players fell behind.
It needs Linux.
"""
import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from argparse import Namespace
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import IO, Any

import departures
from day_results import Results

ROOT = Path(__file__).resolve().parent.parent
OPERATORS = 7
# Their links and journals fit a limit of 20,000 open files.
PARTIES_A_PROCESS = 1_500
KEEP_ROUNDS = 8
BROKERS_QUOTA = ["--slots=8", "--bids=5000", "--sheets=16"]
FAR_AHEAD_S = 86_400
# The operator whose nodes are watched.
WATCHED = 1
WAITS = ("listing_ms", "departure_ms", "receipt_ms", "result_ms")
COUNTS = ("loads", "rows", "planned", "owed", "heard", "woken")

Process = subprocess.Popen[str]


@dataclass
class Usage:
    """Of one process and its folder."""

    cpu_s: float
    reads_and_writes: int
    memory_mib: float
    files: int
    disk_mib: float

    @staticmethod
    def of(process: Process, folder: Path) -> "Usage":
        def number(file: str, name: str) -> int:
            return int(Path(f"/proc/{process.pid}/{file}").read_text().split(f"{name}:")[1].split()[0])

        sizes = []
        for path in folder.rglob("*"):
            try:
                sizes.append(path.stat().st_blocks * 512)
            except FileNotFoundError:
                continue
        # The clock that clock_getcpuclockid(3) gives.
        cpu_s = time.clock_gettime(~process.pid << 3 | 2)
        return Usage(cpu_s, number("io", "syscr") + number("io", "syscw"), number("status", "RssAnon") / 1024, len(sizes), sum(sizes) / 2**20)


class Market:
    def __init__(self, options: Namespace, site: Path, player_disks: Path) -> None:
        self.options = options
        self.site = site
        self.player_disks = player_disks
        self.processes: list[Process] = []
        self.watched: dict[str, tuple[Process, Path]] = {}
        self.players: list[Process] = []
        self.readers: list[threading.Thread] = []
        self.lock = threading.Lock()
        self.counts: defaultdict[int, Counter[str]] = defaultdict(Counter)
        self.waits: defaultdict[tuple[int, str], list[int]] = defaultdict(list)
        self.unsaved: list[departures.Sheet] = []
        self.results = Results()

    def run(self, *words: str, program: str = "bulkhead") -> str:
        done = subprocess.run([self.options.binaries / program, *words], cwd=self.site, capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(done.stderr)
        return done.stdout

    def admin(self, *words: str) -> None:
        self.run("admin", "--cluster=cluster.toml", *words)

    def launch(self, program: str, log: str, *words: str, is_player: bool = False) -> Process:
        cores = self.options.player_cores if is_player else self.options.node_cores
        pinning = ["taskset", "-c", cores] if cores else []
        with (self.site / f"{log}.log").open("w") as file:
            command = [*pinning, self.options.binaries / program, *words]
            self.processes.append(subprocess.Popen(command, cwd=self.site, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=file, text=True))
        return self.processes[-1]

    def shape(self) -> list[str]:
        options = self.options
        return [f"--{name.replace('_', '-')}={getattr(options, name)}" for name in ("seed", "scale", "idle", "period_s", "day", "rounds")]

    def found(self) -> None:
        options = self.options
        self.run("configure", ".", f"--port={options.port}", *["--operator=127.0.0.1"] * OPERATORS)
        nodes = {}
        for operator in range(OPERATORS):
            home = self.site / f"operator-{operator}"
            (home / "cold").mkdir()
            config = home / "operator.toml"
            # All nodes share this machine's disk.
            settings = config.read_text().replace("check_disk = true", "check_disk = false")
            config.write_text(f'{settings}\n[cold_store]\nkeep_rounds = {KEEP_ROUNDS}\nfolder = "cold"\n')
            for role, folder, which in ("control", "control", []), ("worker", "worker-0", ["--index=0"]):
                words = [f"--config={config}", *which]
                self.run("folder", *words)
                nodes[operator, role] = self.launch("bulkhead-lab", f"{role}-{operator}", role, *words, f"--rtt-ms={options.rtt_ms}")
                if operator == WATCHED:
                    self.watched[role] = nodes[operator, role], home / folder
        clock = [f"--period={options.period_s}", f"--first-close={int(time.time()) + FAR_AHEAD_S}"]
        network = [f"--for-rtt-ms={max(1, options.rtt_ms)}", "--for-mbit=1000", "--any-network"]
        self.admin("deploy", str(ROOT / "examples/lane.bh"), "--name=lane", *clock, *network)
        rows = self.run("day", *self.shape(), program="bulkhead-lab")
        key = self.run("bidder", "agent", "init", "--cluster=cluster.toml", "--deployment=lane").strip()
        brokers, others = rows.split("\n\n")
        for parties, quota in (brokers, BROKERS_QUOTA), (f"{others}carrier-99999,{key}", []):
            (self.site / "parties.csv").write_text(f"party,key\n{parties}\n")
            self.admin("admit", "lane", "--file=parties.csv", *quota)
        for (operator, _), node in nodes.items():
            if operator >= OPERATORS - options.dead:
                node.kill()
        self.watched["agent"] = self.launch("bulkhead", "agent", "agent", "agent", f"--port={options.port + 99}"), self.site / "agent"
        slices = -(-rows.count("\n") // PARTIES_A_PROCESS)
        for index in range(slices):
            words = [f"--site={self.site}", f"--slices={slices}", f"--slice={index}", f"--rtt-ms={options.rtt_ms}", *["--awake"] * options.awake]
            self.players.append(self.launch("bulkhead-lab", f"players-{index}", "day", *self.shape(), *words, f"--disks={self.player_disks}", is_player=True))

    def begin(self) -> float:
        """Gives when round 0 closes."""
        for player in self.players:
            if player.stdout is None or player.stdout.readline() != "ready\n":
                sys.exit(f"some parties could not start: {self.complaints()}")
        first_close = int(time.time()) + self.options.period_s + 5
        self.admin("schedule", "lane", f"--period={self.options.period_s}", f"--first-close={first_close}")
        for player in self.players:
            print(file=player.stdin, flush=True)
            self.readers.append(threading.Thread(target=self.listen, args=(player.stdout,)))
            self.readers[-1].start()
        return float(first_close)

    def listen(self, lines: IO[str]) -> None:
        for line in lines:
            tally = json.loads(line)
            with self.lock:
                self.counts[tally["round"]].update({name: tally[name] for name in COUNTS} | {"refused": len(tally["unsaved"])})
                self.unsaved += tally["unsaved"]
                self.results.take_in(tally)
                for name in WAITS:
                    self.waits[tally["round"], name] += tally[name]

    def complaints(self) -> str:
        return "".join(path.read_text()[-500:] for path in self.site.glob("players-*.log"))

    def usage(self) -> dict[str, Usage]:
        return {name: Usage.of(*watched) for name, watched in self.watched.items()}

    def wait(self, rounds: range, name: str, part: float = 0.99) -> int | None:
        with self.lock:
            waits = sorted(wait for round_ in rounds for wait in self.waits[round_, name])
        return waits[min(int(part * len(waits)), len(waits) - 1)] if waits else None

    def total(self, rounds: range) -> Counter[str]:
        with self.lock:
            return sum((self.counts[round_] for round_ in rounds), Counter())

    def row(self, rounds: range, before: dict[str, Usage], after: dict[str, Usage]) -> dict[str, object]:
        """Counts are for one round, waits are p99, and the rest is at the stretch's end."""
        total = self.total(rounds)
        row: dict[str, object] = {"round": rounds[-1]}
        row |= {name: total[name] // len(rounds) for name in ("loads", "rows", "woken")}
        row |= {"refused": total["refused"]} | {name: self.wait(rounds, name) for name in WAITS}
        for name, usage in after.items():
            row[f"{name} ms"] = round(1000 * (usage.cpu_s - before[name].cpu_s) / len(rounds))
            row[f"{name} MiB"] = round(usage.memory_mib)
            row[f"{name} files"] = usage.files
            if name != "agent":
                row[f"{name} disk"] = round(usage.disk_mib, 1)
        row["agent io"] = (after["agent"].reads_and_writes - before["agent"].reads_and_writes) // len(rounds)
        return row

    def play(self, first_close: float) -> dict[str, Any]:
        options = self.options

        def usage_before(round_: int) -> dict[str, Usage]:
            time.sleep(max(0, first_close + (round_ - 1) * options.period_s - time.time()))
            if any(player.poll() is not None for player in self.players):
                sys.exit(f"some parties have stopped: {self.complaints()}")
            return self.usage()

        start = before = usage_before(1)
        for first in range(1, options.rounds + 1, options.every):
            rounds = range(first, min(first + options.every, options.rounds + 1))
            after = usage_before(rounds.stop)
            # The players report half a period after a close.
            time.sleep(0.7 * options.period_s)
            row = self.row(rounds, before, after)
            if first == 1:
                print("|", " | ".join(row), "|\n" + "|-" * len(row) + "|")
            print("|", " | ".join("" if it is None else str(it) for it in row.values()), "|", flush=True)
            before = after
        for reader in self.readers:
            reader.join()
        rounds = range(options.rounds + 1)
        total = self.total(rounds)
        summary: dict[str, Any] = {name: total[name] for name in ("loads", "rows")} | self.results.judge()
        # The second counts the results that nobody is owed, since a sheet was refused or never signed.
        summary |= {"missing": total["owed"] - total["heard"], "unplayed": total["planned"] - total["owed"]}
        summary["missing_in_rounds"] = [round_ for round_ in rounds if self.counts[round_]["owed"] != self.counts[round_]["heard"]]
        summary["refused"] = dict(Counter(sheet["reason"] for sheet in self.unsaved))
        summary["refused_though_left_in_time"] = sum(map(departures.left_in_time, self.unsaved))
        summary["players_fell_behind"] = departures.fell_behind(self.unsaved, (self.wait(rounds, "departure_ms") or 0) / 1000)
        summary |= {f"{name}_{label}": self.wait(rounds, name, part) for name in WAITS for label, part in (("p99", 0.99), ("max", 1))}
        return summary | {f"{name}_cpu_s": round(before[name].cpu_s - start[name].cpu_s, 2) for name in start}

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rounds", type=int, default=360)
    parser.add_argument("--day", type=int, default=120, help="how many rounds a day has")
    parser.add_argument("--every", type=int, default=12, help="how many rounds a line is for")
    parser.add_argument("--period-s", type=int, default=10)
    parser.add_argument("--scale", type=float, default=1, help="of Region's 10,000 parties and its loads")
    parser.add_argument("--idle", type=int, default=0, help="further parties, who stay connected and never bid")
    parser.add_argument("--awake", action="store_true", help="have no party doze")
    parser.add_argument("--dead", type=int, default=2, help="how many operators die before the first round")
    parser.add_argument("--rtt-ms", type=int, default=60)
    parser.add_argument("--seed", type=int, default=random.randrange(10**6))
    parser.add_argument("--port", type=int, default=24_100, help="the first of a hundred on loopback")
    parser.add_argument("--binaries", type=lambda path: Path(path).resolve(), default=ROOT / "target/release")
    parser.add_argument("--node-cores", help="for all the nodes together, as taskset takes them")
    parser.add_argument("--player-cores", help="for the processes that play the parties")
    parser.add_argument("--player-disks", type=Path, metavar="DIR", help="keep the parties' folders there, on a disk that no node uses or in memory")
    parser.add_argument("--folder", type=Path, help="a new folder, in which the nodes' disks and logs are kept")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    os.environ["NO_COLOR"] = "1"
    if options.folder:
        options.folder.mkdir()
    site = (options.folder or Path(tempfile.mkdtemp())).resolve()
    market = Market(options, site, Path(tempfile.mkdtemp(dir=options.player_disks)).resolve() if options.player_disks else site / "parties")
    try:
        market.found()
        summary = market.play(market.begin())
    finally:
        market.stop()
        if options.player_disks:
            shutil.rmtree(market.player_disks)
        if not options.folder:
            shutil.rmtree(market.site)
    for sheet in market.unsaved:
        print(json.dumps(sheet))
    if market.unsaved:
        print(departures.summary(market.unsaved))
    if summary["players_fell_behind"]:
        print(departures.FELL_BEHIND)
    print(json.dumps({"seed": options.seed, **summary}))
    if summary["wrong"] or summary["missing_in_rounds"]:
        sys.exit(1)
    sys.exit(3 if summary["refused"] or summary["unplayed"] or summary["players_fell_behind"] else 0)


if __name__ == "__main__":
    main()
