#!/usr/bin/env python3
"""Prints where the time of each round goes. See benchmarks/README.md."""
import argparse
import json
import os
import re
import subprocess
import sys
import time
from argparse import Namespace
from collections import Counter
from pathlib import Path

from large import OPERATORS, ROOT, check_results, reports_in
from overview import overview
from phases import Json, Machine, Player, Round, Worker, describe
from sampling import LOG_FILTER, SAMPLE_S, Meter, Sample, hold_to, in_sessions, processor, read_proc, steps_in


def one(args: Namespace) -> None:
    out = args.out.resolve()
    network = ["--rtt-ms", args.rtt_ms, "--mbit", args.mbit * args.workers, "--workers", args.workers]
    command = [args.lab, "run", args.rule, args.workload, "--out", out, *network, *args.more]
    environment = {"BULKHEAD_LOG": LOG_FILTER, **os.environ}
    own_cores = []
    if args.core_each:
        own_cores = set_cores_aside(OPERATORS * args.workers)
        environment |= {"BULKHEAD_LIGHT_THREADS": "1", "BULKHEAD_HEAVY_THREADS": "1"}
    if args.player_cores:
        names = [str(core) for core in sorted(os.sched_getaffinity(0))]
        command = ["taskset", "-c", ",".join(names[-args.player_cores :]), *command, "--node-cores", ",".join(names[: -args.player_cores])]
    run = subprocess.Popen(list(map(str, command)), env=environment, stdout=sys.stderr, start_new_session=True)
    try:
        node_samples, player_samples = sample_until_done(run, own_cores)
    finally:
        run.terminate()
    if run.returncode != 0:
        sys.exit("the run has failed")

    faulty = {f"operator-{number}" for word in args.more for number in re.findall(r"^[a-z-]+:(\d)(?:@|$)", word)}
    files = [file for file in sorted(out.glob("disks/*/worker-*.log")) if file.parent.name not in faulty]
    cores = len(os.sched_getaffinity(0))
    nodes = Machine("nodes", processor(), len(files) if own_cores else cores, node_samples, len(files))
    players = Machine("players", processor(), cores, player_samples, len(files))
    logs = [(f"{file.parent.name}/{file.stem}", nodes, steps_in(file.read_text().splitlines())) for file in files]
    with (out / "history.jsonl").open() as history:
        events = (json.loads(line) for line in history if '"event":"closes"' in line)
        closes = sorted({event["round"]: event["close_us"] / 1e6 for event in events}.items())
    print(f"All on {cores} cores of {nodes.processor}, so each side's other programs are the other side.")
    waits = json.loads((out / "waits.json").read_text())
    show([gather(args, number, close, logs, [Player(players, figures)]) for (number, close), figures in zip(closes, waits, strict=True)])
    subprocess.run([sys.executable, "-B", ROOT / "verify/oracle/oracle.py", out / "agreed", out / "results.jsonl"], check=True, stdout=sys.stderr)
    print("\nEvery result is right.")


def set_cores_aside(count: int) -> list[int]:
    """Keeps this process and those that it starts off them. Every second one stays idle, since two may be threads of one core."""
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[2 * count :])
    return cores[: 2 * count : 2]


def sample_until_done(run: "subprocess.Popen[bytes]", own_cores: list[int]) -> tuple[list[Sample], list[Sample]]:
    """Of the nodes, and of the players. Each worker is held to one of `own_cores`, if there are any."""
    meters = Meter("lo"), Meter("lo")
    samples: tuple[list[Sample], list[Sample]] = [], []
    while run.poll() is None:
        everyone = in_sessions([run.pid])
        nodes = {number for number in everyone if "\0--config" in read_proc(number, "cmdline")}
        workers = sorted(number for number in nodes if "\0worker\0" in read_proc(number, "cmdline"))
        for worker, core in zip(workers, own_cores, strict=False):
            hold_to(worker, [core])
        for _ in range(10):
            for taken, meter, processes in zip(samples, meters, (nodes, set(everyone) - nodes), strict=True):
                taken.append(meter.sample(processes))
            time.sleep(SAMPLE_S)
    return samples


def many(args: Namespace) -> None:
    site = args.site.resolve()
    plan = json.loads((site / "plan.json").read_text())
    found = reports_in(args.folder, site)
    machines = {host: Machine(host, it["processor"], it["cores"], [Sample(*sample) for sample in it["samples"]]) for host, it in found.items()}
    players = [found[host] for host in plan["players"]]
    faulty = plan["dead"] + plan["lying"]
    logs = [
        (host, machines[host], steps)
        for host, nodes in plan["nodes"].items()
        if host in found and nodes[0]["operator"] not in faulty
        for steps in found[host]["workers"].values()
    ]
    closes = sorted((int(it[1]), float(it[2])) for _, line in players[0]["steps"] if (it := re.fullmatch(r"round (\d+) closes at (.*)", line)))
    print("Processors: " + "; ".join(f"{count} of {name}" for name, count in Counter(machine.processor for machine in machines.values()).items()) + ".")
    rounds = []
    for index, (number, close) in enumerate(closes):
        parts = [Player(machines[player["host"]], part["rounds"][index]["figures"]) for player in players for part in player["slices"]]
        rounds.append(gather(args, number, close, logs, parts))
    show(rounds)
    if check_results(site, players) is None:
        sys.exit("not every result is known to be right")
    print("\nEvery result is right.")


def gather(args: Namespace, number: int, close: float, logs: list[tuple[str, Machine, list[Json]]], players: list[Player]) -> Round:
    workers = [Worker(name, machine, [step for step in steps if step["round"] == number]) for name, machine, steps in logs]
    return Round(number, close, workers, players, args.rtt_ms / 2000, args.mbit * 125_000)


def show(rounds: list[Round]) -> None:
    print(f"\n{overview(rounds)}")
    for played in rounds:
        for part in describe(played):
            print(f"\n{part}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rtt-ms", type=int, default=60)
    parser.add_argument("--mbit", type=int, default=1000, help="what one worker's line carries")
    ways = parser.add_subparsers(required=True)
    added = ways.add_parser("one", help="play a workload on this machine; whatever follows `--` goes to `bulkhead-lab run`")
    added.set_defaults(action=one)
    added.add_argument("workload", type=Path)
    added.add_argument("--out", type=Path, default=ROOT / "target/table")
    added.add_argument("--workers", type=int, default=1, help="for each operator")
    added.add_argument("--core-each", action="store_true", help="hold each worker to a core of its own")
    added.add_argument("--player-cores", type=int, metavar="N", help="give the players the last N cores, and the nodes the rest")
    added.add_argument("--lab", type=Path, default=ROOT / "target/release/bulkhead-lab")
    added.add_argument("--rule", type=Path, default=ROOT / "examples/lane.bh")
    added = ways.add_parser("many", help="from a run of large.py")
    added.set_defaults(action=many)
    added.add_argument("site", type=Path)
    added.add_argument("folder", type=Path, help="has the files of `large.py report`, at any depth")
    words = sys.argv[1:]
    end = words.index("--") if "--" in words else len(words)
    args = parser.parse_args(words[:end])
    args.more = words[end + 1 :]
    args.action(args)


if __name__ == "__main__":
    main()
