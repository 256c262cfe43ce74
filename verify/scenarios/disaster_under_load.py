#!/usr/bin/env python3
"""Loses three or four operators' disks while rounds close by the clock, resumes, and checks every result.

Carriers bid in every auction of `budget` through the command line. Each step of each resumption is killed
until it is quick enough. At the end a buyer's folder with only its key reads all rounds. They must equal
what was read before, follow from all the saved bids, and add up to the balances.
"""

import argparse
import json
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

REPO = Path(__file__).resolve().parents[2]
DEPOSIT = 2_000_000_000
OPERATORS = range(7)


class Trial:
    def __init__(self, options: argparse.Namespace, site: Path) -> None:
        self.options = options
        self.site = site
        self.random = random.Random(options.seed)
        self.nodes: dict[int, list[subprocess.Popen[bytes]]] = {}
        # By round, and then by carrier: its prices, and whether it was told that they are saved.
        self.bids: dict[int, dict[int, tuple[list[int], bool]]] = {}
        self.read: dict[int, str] = {}
        self.next_round = 0
        self.is_bidding = False

    def command(self, words: str) -> list[str]:
        return [str(self.options.bin.resolve()), *words.split()]

    def attempt(self, words: str, seconds: float = 180) -> subprocess.CompletedProcess[str] | None:
        try:
            return subprocess.run(self.command(words), cwd=self.site, capture_output=True, text=True, timeout=seconds)
        except subprocess.TimeoutExpired:
            return None

    def run(self, words: str) -> str:
        outcome = self.attempt(words)
        assert outcome and outcome.returncode == 0, (words, outcome)
        return outcome.stdout

    def run_with_kills(self, words: str) -> str:
        seconds = 0.004
        while not (outcome := self.attempt(words, seconds)):
            seconds *= self.random.uniform(1.1, 1.6)
        assert outcome.returncode == 0, outcome
        return outcome.stdout

    def start(self) -> None:
        for n in OPERATORS:
            with (self.site / f"operator-{n}.log").open("a") as log:
                commands = (self.command(f"{node} {config(n)}") for node in ("control", "worker", "worker --index 1"))
                self.nodes[n] = [subprocess.Popen(it, cwd=self.site, stderr=log) for it in commands]
        deadline = time.monotonic() + 180
        while not (status := self.attempt("status")) or status.returncode:
            assert time.monotonic() < deadline, status
            time.sleep(0.2)

    def kill(self, operators: list[int]) -> None:
        nodes = [node for n in operators for node in self.nodes.pop(n, [])]
        for node in nodes:
            node.kill()
        for node in nodes:
            node.wait()

    def found(self) -> None:
        self.run(f"configure . --workers-per-host 2 --port {self.options.port}" + " --operator 127.0.0.1" * 7)
        for n in OPERATORS:
            (self.site / f"operator-{n}/cold").mkdir()
            with (self.site / f"operator-{n}/operator.toml").open("a") as file:
                file.write('\n[cold_store]\nkeep_rounds = 2\nfolder = "cold"\n')
            for node in "", "--index 0", "--index 1":
                self.run(f"folder {node} {config(n)}")
        self.start()
        self.run(f"admin deploy --any-network {REPO}/examples/budget.bh --shards 2")
        parties = ["buyer-0", *(f"carrier-{n}" for n in range(self.options.carriers))]
        init = "init --cluster cluster.toml --deployment budget"
        self.run("admin admit budget " + " ".join(f"{it}={self.run(f'bidder {it} {init}')}" for it in parties))
        self.list_rounds(range(1))
        self.run(self.upload("buyer-0", 0, "deposit", "value", [DEPOSIT] * self.options.auctions))

    def list_rounds(self, rounds: range) -> None:
        rows = (f"{round_},{n},{n}\n" for round_ in rounds for n in range(self.options.auctions))
        (self.site / "orders.csv").write_text("round,auction,order\n" + "".join(rows))
        self.run("admin list budget orders.csv")

    def upload(self, party: str, round_: int, name: str, column: str, values: list[int]) -> str:
        rows = "".join(f"{round_},{auction},{value}\n" for auction, value in enumerate(values))
        (self.site / f"{party}.csv").write_text(f"round,auction,{column}\n{rows}")
        return f"bidder {party} --patience 3 --round {round_} upload {name} {party}.csv"

    def keep_bidding(self, carrier: int) -> None:
        round_ = self.next_round
        while self.is_bidding:
            prices = [self.random.randrange(1, 100_000) for _ in range(self.options.auctions)]
            # A bid from before a disaster must count without being sent again.
            if carrier not in self.bids.setdefault(round_, {}):
                outcome = self.attempt(self.upload(f"carrier-{carrier}", round_, "offers", "price", prices))
                self.bids[round_][carrier] = prices, bool(outcome and outcome.returncode == 0)
            while self.is_bidding and round_ > self.next_round:
                time.sleep(0.02)
            round_ = self.next_round + 1

    def keep_reading(self) -> None:
        while self.is_bidding:
            outcome = self.attempt(f"bidder buyer-0 --round {self.next_round} results", 5)
            if outcome and outcome.returncode == 0:
                self.read[self.next_round] = outcome.stdout
                self.next_round += 1

    def play_until_disaster(self) -> list[int]:
        self.list_rounds(range(self.next_round, self.next_round + 12))
        self.is_bidding = True
        threads = [threading.Thread(target=self.keep_bidding, args=(n,)) for n in range(self.options.carriers)]
        threads.append(threading.Thread(target=self.keep_reading))
        for thread in threads:
            thread.start()
        first_close = int(time.time()) + 4
        self.run(f"admin schedule budget --period {self.options.period} --first-close {first_close}")
        # Just after a close, the round is somewhere between sealed and stored.
        strike = first_close + self.options.rounds * self.options.period + self.random.uniform(0, 0.1)
        time.sleep(max(0, strike - time.time()))
        lost = self.random.sample(OPERATORS, self.random.choice([3, 4]))
        self.kill(lost)
        time.sleep(self.random.choice([0, 1]))
        self.kill(list(OPERATORS))
        self.is_bidding = False
        for thread in threads:
            thread.join()
        return lost

    def refound(self, lost: list[int]) -> None:
        began = time.monotonic()
        shutil.rmtree(self.site / "refounding", ignore_errors=True)
        for n in lost:
            for disk in "control", "worker-0", "worker-1", "cold":
                shutil.rmtree(self.site / f"operator-{n}/{disk}")
                (self.site / f"operator-{n}/{disk}").mkdir()
        survivors = [n for n in OPERATORS if n not in lost]
        refusal = self.attempt(f"refound report {config(survivors[0])}")
        assert refusal
        for n in survivors:
            self.run_with_kills(f"refound report {refusal.stderr.split('`')[1]} {config(n)}")
        plan = self.run_with_kills(f"refound plan {config(0)}")
        for step, operators in ("sign", self.random.sample(OPERATORS, 5)), ("finish", list(OPERATORS)):
            for n in operators:
                self.run_with_kills(f"refound {step} {plan.split()[-1]} {config(n)}")
        self.start()
        self.next_round = int(re.findall(r"saved: round (\d+)", plan)[0])
        assert max(self.read, default=-1) < self.next_round, "a round whose result was read is open again"
        print(f"lost {sorted(lost)}, ready after {time.monotonic() - began:.0f} s", *plan.splitlines()[3:-1], flush=True)

    def check(self) -> None:
        for round_ in self.next_round, self.next_round + 1:
            self.run(f"admin close budget --round {round_}")
        self.next_round += 1
        (self.site / "reader").mkdir()
        for name in "identity.key", "bidder.toml":
            shutil.copy(self.site / "buyer-0" / name, self.site / "reader")
        balances = [DEPOSIT] * self.options.auctions
        saved = 0
        for round_ in range(self.next_round + 1):
            results = self.run(f"bidder reader --round {round_} results")
            assert self.read.get(round_, results) == results, f"round {round_} has changed"
            bids = self.bids.get(round_, {}).values()
            assert results or not any(is_saved for _, is_saved in bids)
            for auction, line in enumerate(results.splitlines()):
                outputs = json.loads(line)["private"]["buyer-0"]
                certain = [prices[auction] for prices, is_saved in bids if is_saved]
                possible = [prices[auction] for prices, _ in bids if prices[auction] <= min(certain, default=DEPOSIT)]
                price = outputs.get("price", 0)
                assert price in possible or (price == 0 and not certain), (round_, line)
                balances[auction] -= price
                assert outputs["left"] == balances[auction], (round_, line)
                saved += len(certain)
        print(f"{self.next_round + 1} rounds and {saved} saved bids: every result and balance is right")


def config(operator: int) -> str:
    return f"--config operator-{operator}/operator.toml"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=REPO / "target/release/bulkhead")
    parser.add_argument("--port", type=int, default=9600)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--disasters", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=4, help="between two disasters")
    parser.add_argument("--period", type=float, default=2)
    parser.add_argument("--auctions", type=int, default=100)
    parser.add_argument("--carriers", type=int, default=8)
    options = parser.parse_args()
    trial = Trial(options, Path(tempfile.mkdtemp(prefix="disaster-")))
    print(f"The logs are in {trial.site}, and stay there if this fails.", flush=True)
    try:
        trial.found()
        for _ in range(options.disasters):
            trial.refound(trial.play_until_disaster())
        trial.check()
    finally:
        trial.is_bidding = False
        trial.kill(list(OPERATORS))
    shutil.rmtree(trial.site)


if __name__ == "__main__":
    main()
