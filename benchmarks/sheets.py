#!/usr/bin/env python3
"""What a sheet costs a worker, and how many one core saves and takes in time. Two operators are dead.

Carriers of `lane` send RATE sheets a second, which they have signed beforehand, for the last SECONDS before a close. Nearly all re-price or withdraw a bid.
It prints a line of JSON. It needs Linux, ports 24000 to 24013 of loopback, and `cargo build --release -p bulkhead --bins --example rush`.
"""
import argparse
import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from contextlib import ExitStack
from pathlib import Path

from admissions import ROOT, run
from overload import Process, cpu_s, percentile

OPERATORS = 7
ALIVE = 5
AUCTIONS = 1_000
# Near the close a worker that is behind puts off its receipts.
LAST_DASH_S = 3


def launch(stack: ExitStack, words: list[str | Path], cores: str | None, name: str) -> Process:
    pinning = ["taskset", "-c", cores] if cores else []
    with open(f"{name}.out", "w") as out, open(f"{name}.log", "w") as log:
        process = stack.enter_context(subprocess.Popen([*pinning, *words], stdout=out, stderr=log))
    stack.callback(process.kill)
    return process


def start_cluster(stack: ExitStack, options: Namespace, crowds: list[list[str | Path]]) -> tuple[list[Process], int]:
    """Gives the workers that stay alive, and the close."""
    bulkhead = options.binaries / "bulkhead"
    run(bulkhead, "configure", "site", "--port", "24000", "--memory", "64GiB", *["--operator=127.0.0.1"] * OPERATORS)
    controls, workers = [], []
    for operator in range(OPERATORS):
        config = ["--config", f"site/operator-{operator}/operator.toml"]
        run(bulkhead, "folder", *config)
        run(bulkhead, "folder", *config, "--index", "0")
        core = str(options.first_core + operator % ALIVE) if options.first_core is not None else None
        controls.append(launch(stack, [bulkhead, "control", *config], options.other_cores, f"control-{operator}"))
        workers.append(launch(stack, [bulkhead, "worker", *config, "--index", "0"], core, f"worker-{operator}"))
    close = int(time.time()) + options.lead + options.seconds
    admin = [bulkhead, "admin", "--cluster", "site/cluster.toml"]
    run(*admin, "deploy", options.rule, "--period", "600", "--first-close", str(close))
    carriers = [row for crowd in crowds for row in run(*crowd).splitlines()]
    shipper = run(crowds[0][0], str(options.parties), "1").replace(f"carrier-{options.parties}", "shipper-0")
    mean = options.rate * options.seconds / options.parties
    for rows, means in (carriers[::10], 7), ([row for number, row in enumerate(carriers) if number % 10], 0.75), ([shipper], 0):
        Path("parties.csv").write_text("\n".join(["party,key", *rows]))
        quota = str(25 + int(means * mean))
        run(*admin, "admit", "lane", "--file", "parties.csv", "--sheets", quota, "--bids", quota, "--slots", "1", "--borrow", "no")
    Path("auctions.csv").write_text("shipper,miles\n" + "shipper-0,10\n" * AUCTIONS)
    run(*admin, "list", "lane", "auctions.csv")
    for process in controls[ALIVE:] + workers[ALIVE:]:
        process.kill()
    return workers[:ALIVE], close


def measure(stack: ExitStack, options: Namespace) -> dict[str, object]:
    each = options.parties // options.processes
    crowds: list[list[str | Path]] = [[options.binaries / "examples/rush", str(index * each), str(each)] for index in range(options.processes)]
    workers, close = start_cluster(stack, options, crowds)
    load = ["site", str(ALIVE), str(options.rate // options.processes), str(options.seconds)]
    used_s = [cpu_s(workers)]
    players = [launch(stack, [*crowd, *load], options.other_cores, f"crowd-{index}") for index, crowd in enumerate(crowds)]
    for moment in close - options.seconds, close:
        time.sleep(max(0, moment - time.time()))
        used_s.append(cpu_s(workers))
    rows: list[list[str]] = []
    for index, player in enumerate(players):
        if player.wait() != 0:
            sys.exit(Path(f"crowd-{index}.log").read_text())
        rows += [line.split() for line in Path(f"crowd-{index}.out").read_text().splitlines()]
    sheets = [(int(sent) / 1e6, fate, int(at) / 1e6) for sent, fate, at in rows]
    saved = [(sent, at) for sent, fate, at in sheets if fate == "saved"]
    steady_s = options.seconds - 1 - LAST_DASH_S
    timely = sum(sent < 0 for sent, _, _ in sheets)
    return {
        "sent/s": round(timely / options.seconds),
        "saved/s": round(sum(-steady_s <= at + LAST_DASH_S < 0 for _, at in saved) / steady_s),
        "sent_late": len(sheets) - timely,
        "timely_but_unsaved": timely - sum(sent < 0 for sent, _ in saved),
        "receipt_p50": percentile([at - sent for sent, at in saved], 0.5),
        "receipt_p99": percentile([at - sent for sent, at in saved], 0.99),
        "last_receipt_s": round(max((at for _, at in saved), default=0), 2),
        "cpu_us_a_new_party": round((used_s[1] - used_s[0]) / ALIVE / options.parties * 1e6),
        "cpu_us_a_sheet": round((used_s[2] - used_s[1]) / ALIVE / timely * 1e6, 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rate", type=int, required=True)
    parser.add_argument("--seconds", type=int, default=8, help="at least 5")
    parser.add_argument("--parties", type=int, default=10_000)
    parser.add_argument("--processes", type=int, default=4, help="for the carriers. Each can have 2,500, and send 8,000 sheets a second")
    parser.add_argument("--lead", type=int, default=30, help="seconds in which to admit the carriers, connect and sign")
    parser.add_argument("--first-core", type=int, help="give each of the five workers one core, from this one on")
    parser.add_argument("--other-cores", help="for all else, as taskset takes them")
    parser.add_argument("--binaries", type=lambda path: Path(path).resolve(), default=ROOT / "target/release")
    parser.add_argument("--rule", type=lambda path: Path(path).resolve(), default=ROOT / "examples/lane.bh")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    # Not in the system's folder for such things, which may be in memory, where a sync costs nothing.
    with tempfile.TemporaryDirectory(dir=options.binaries) as folder, ExitStack() as stack:
        os.chdir(folder)
        print(json.dumps(measure(stack, options)))


if __name__ == "__main__":
    main()
