#!/usr/bin/env python3
"""How many sheets a cluster saves under a given load, on nodes with the default settings that are each their own process.

Bidders send RATE one-bid sheets of `tender` a second, evenly, for the last SECONDS before a close. It prints a line of JSON.
It uses ports 24000 to 24013 of loopback.
"""
import argparse
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Iterable
from pathlib import Path

import departures

ROOT = Path(__file__).resolve().parent.parent
OPERATORS = 7
AUCTIONS = 2_000
# A workload's clock runs a hundred times as fast as the window, so that its whole milliseconds can tell the sheets apart.
TICKS_A_SECOND = 100_000
# The last sheet is due this long before the close.
MARGIN_S = 0.25

Process = subprocess.Popen[bytes]


def write_workload(options: Namespace) -> None:
    folder = Path("workload")
    folder.mkdir()
    description = {"program": "tender", "roles": {"carrier": options.bidders}, "rounds": 1, "window_ms": options.window * TICKS_A_SECOND}
    (folder / "workload.json").write_text(json.dumps(description))
    (folder / "auctions.csv").write_text("round,auction\n" + "".join(f"0,{auction}\n" for auction in range(AUCTIONS)))
    draw = random.Random(1)
    sheets = options.rate * options.seconds
    used: Counter[int] = Counter()
    with open(folder / "offers.csv", "w") as file:
        file.write("round,auction,party,slot,version,at_ms,price\n")
        for sheet in range(sheets):
            party = draw.randrange(options.bidders)
            used[party] += 1
            auction = (party * 37 + used[party]) % AUCTIONS
            at = int((options.window - options.seconds + (options.seconds - MARGIN_S) * sheet / sheets) * TICKS_A_SECOND)
            file.write(f"0,{auction},carrier-{party},0,{1 + used[party] // AUCTIONS},{at},{draw.randrange(10**6)}\n")


def cpu_s(processes: Iterable[Process]) -> float:
    stats = [Path(f"/proc/{process.pid}/stat").read_text().split() for process in processes if process.poll() is None]
    return sum(int(fields[13]) + int(fields[14]) for fields in stats) / os.sysconf("SC_CLK_TCK")


class Trial:
    """A cluster and its load, in the current folder."""

    def __init__(self, options: Namespace) -> None:
        self.options = options
        self.bulkhead = str(options.checkout / "target/release/bulkhead")
        self.processes: list[Process] = []
        self.workers: list[Process] = []
        self.history = options.out / "history.jsonl"

    def launch(self, words: list[str], cores: str | None, log: str) -> Process:
        pinning = ["taskset", "-c", cores] if cores else []
        with open(log, "w") as file:
            self.processes.append(subprocess.Popen([*pinning, self.bulkhead, *words], stdout=file, stderr=file, env=os.environ | {"NO_COLOR": "1"}))
        return self.processes[-1]

    def start(self) -> None:
        options = self.options
        subprocess.run([self.bulkhead, "configure", "site", "--port", "24000", *["--operator=127.0.0.1"] * OPERATORS], check=True, capture_output=True)
        for operator in range(OPERATORS):
            for role, index in ("control", []), ("worker", ["--index", "0"]):
                config = ["--config", f"site/operator-{operator}/operator.toml", *index]
                subprocess.run([self.bulkhead, "folder", *config], check=True, capture_output=True)
                node = self.launch([role, *config], options.operator_cores, f"{role}-{operator}.log")
                if role == "worker":
                    self.workers.append(node)
        words = ["run", str(options.checkout / "examples/tender.bh"), "workload", "--out", str(options.out), "--cluster", "site/cluster.toml"]
        if options.choose_versions:
            words.append("--choose-versions")
        self.load = self.launch([*words, "--window", str(options.window)], options.client_cores, "load.log")

    def sleep_until(self, moment: float) -> None:
        while time.time() < moment and self.load.poll() is None:
            time.sleep(0.01)

    def scheduled_close(self) -> float:
        while self.load.poll() is None:
            time.sleep(0.2)
            if self.history.exists() and (found := re.search(rb'"close_us":(\d+)', self.history.read_bytes())):
                return int(found[1]) / 1e6
        sys.exit(Path("load.log").read_text()[-500:])

    def play(self, close: float) -> list[float]:
        """Returns how many cores the workers and the clients kept busy under the load."""
        options = self.options
        self.sleep_until(close - options.seconds)
        before = cpu_s(self.workers), cpu_s([self.load])
        self.sleep_until(close)
        after = cpu_s(self.workers), cpu_s([self.load])
        results = 0
        with open(self.history, "rb") as history:
            while time.time() < close + options.patience and self.load.poll() is None and results < options.bidders:
                time.sleep(0.5)
                results += history.read().count(b'"event":"published"')
        self.sleep_until(time.time() + 1)
        return [round((end - start) / options.seconds, 2) for start, end in zip(before, after, strict=True)]

    def stop(self) -> None:
        for process in self.processes:
            process.kill()
            process.wait()


def percentile(values: list[float], part: float) -> float | None:
    return round(sorted(values)[int(part * len(values))], 2) if values else None


def figures(history: Path, close: float, seconds: int) -> dict[str, object]:
    """Times are in seconds from the scheduled close. Rates are those of the second half of the load."""
    head = re.compile(rb'\{"at_us":(\d+),(?:"party":"[^"]*",)?"event":"(placed|sent|saved|refused|resent|published|moved)"')
    times: dict[str, dict[str, float]] = {"sent": {}, "saved": {}, "refused": {}}
    results: list[float] = []
    moves: set[float] = set()
    repeats = 0
    due_us: dict[str, int] = {}
    reasons: dict[str, str] = {}
    with open(history, "rb") as lines:
        for line in lines:
            if not (found := head.match(line)) or not line.endswith(b"\n"):
                continue
            event = json.loads(line)
            at = int(found[1]) / 1e6 - close
            if event["event"] == "resent":
                repeats += len(event["sheets"])
            elif event["event"] == "placed":
                due_us[event["sheet"]] = event["due_us"]
            elif event["event"] == "published":
                results.append(at)
            elif event["event"] == "moved":
                moves.add(round(event["moved_to_us"] / 1e6 - close, 1))
            else:
                times[event["event"]][event["sheet"]] = at
                if "reason" in event:
                    reasons[event["sheet"]] = event["reason"]
    waits = [at - times["sent"][sheet] for sheet, at in times["saved"].items()]
    # A client that is itself behind sends its last sheets after the close.
    leads = [-times["sent"][sheet] for sheet in times["refused"] if times["sent"][sheet] < 0]
    left_us = {sheet: round((close + at) * 1e6) for sheet, at in times["sent"].items() if sheet in due_us}
    close_us = round((close + max(moves, default=0)) * 1e6)
    unsaved = [
        {"due_us": due_us[sheet], "left_us": at_us, "close_us": close_us, "reason": reasons.get(sheet, "undecided")}
        for sheet, at_us in left_us.items()
        if sheet not in times["saved"]
    ]
    departure_s = percentile([(at_us - due_us[sheet]) / 1e6 for sheet, at_us in left_us.items()], 0.99)
    half = seconds // 2
    return {
        **{f"{name}/s": round(sum(-half <= at < 0 for at in times[name].values()) / half) for name in ("sent", "saved")},
        **{name: len(sheets) for name, sheets in times.items()},
        "refused_though_sent_in_time": len(leads),
        "longest_lead_of_those": round(max(leads, default=0), 2),
        "unsaved": departures.summary(unsaved),
        "departure_p99": departure_s,
        "players_fell_behind": departures.fell_behind(unsaved, departure_s or 0),
        "resent": repeats,
        "moves": sorted(moves),
        "receipt_p50": percentile(waits, 0.5),
        "receipt_p99": percentile(waits, 0.99),
        "results": len(results),
        "result_p99": percentile(results, 0.99),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--window", type=int, default=30, help="30 or more gives the real rush of 15 s and the real timers")
    parser.add_argument("--bidders", type=int, default=640)
    parser.add_argument("--patience", type=int, default=45, help="how many seconds after the scheduled close to wait for results")
    parser.add_argument("--choose-versions", action="store_true", help="have the clients choose their versions, as an agent does")
    parser.add_argument("--operator-cores", help="for all the nodes together, as taskset takes them")
    parser.add_argument("--client-cores")
    parser.add_argument("--client-disks", type=lambda path: Path(path).resolve(), metavar="DIR", help="on a disk that no node uses, or in memory")
    parser.add_argument("--checkout", type=lambda path: Path(path).resolve(), default=ROOT, help="whose release build to run")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory() as folder, tempfile.TemporaryDirectory(dir=options.client_disks) as out:
        os.chdir(folder)
        options.out = Path(out) / "out"
        write_workload(options)
        trial = Trial(options)
        try:
            trial.start()
            close = trial.scheduled_close()
            cores = trial.play(close)
        finally:
            trial.stop()
        print(json.dumps({"offered/s": options.rate, **figures(trial.history, close, options.seconds), "cores": cores}))


if __name__ == "__main__":
    main()
