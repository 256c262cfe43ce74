#!/usr/bin/env python3
"""Plays a large market of `lane` on many machines, and adds up what they measured. See benchmarks/README.md.

It connects to no machine. `prepare` writes a site: a folder with the programs, the keys and each host's part. Copy it to every host, and give
every host the same command with its own name. A host does nothing in a step where it has no part. `merge` reads what `report` wrote on all of them.
"""
import argparse
import gzip
import itertools
import json
import math
import os
import re
import resource
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from argparse import Namespace
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import departures
from sampling import LOG_FILTER, SAMPLE_S, Meter, in_sessions, interface_towards, processor, read_proc, steps_in

Json = dict[str, Any]

ROOT = Path(__file__).resolve().parent.parent
OPERATORS = 7
# What `--times 1` stands for. In sparse traffic a party seldom has two bids at one moment, so most are signed singly.
TRAFFIC = {
    "dense": {"auctions": 2_000, "carriers": 40, "shippers": 600, "bids": 200, "sheets": 500},
    "sparse": {"auctions": 8_000, "carriers": 160, "shippers": 480, "bids": 5, "sheets": 2_000},
}
SCALED = ("auctions", "carriers", "shippers")
# A party has seven links and three journals, and `bulkhead-lab load` keeps an eighth of its files for other things.
FILES_A_PARTY = 12
# `usage` looks at samples that are this far apart.
USAGE_S = 2


class Machine:
    """One host of a site."""

    def __init__(self, args: Namespace, host: str) -> None:
        self.site = args.site.resolve()
        self.plan = json.loads((self.site / "plan.json").read_text())
        self.host = host
        self.home: Path = args.disks.resolve() / self.site.name / host
        self.nodes = self.plan["nodes"].get(host, [])
        self.is_player = host in self.plan["players"]

    def launch(self, name: str, command: Sequence[object], environment: dict[str, str] | None = None) -> None:
        """Starts a process that outlives this script, and notes its number."""
        # Root may give a socket any buffer and any congestion control, which an operator's process may not.
        unprivileged = ["setpriv", "--bounding-set=-all", "--inh-caps=-all", "--no-new-privs"] if os.geteuid() == 0 and name != "sampler" else []
        with open(self.home / f"{name}.log", "w") as log:
            words = [*unprivileged, *map(str, command)]
            process = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, start_new_session=True)
        (self.home / f"{name}.pid").write_text(str(process.pid))

    def processes(self, pattern: str = "*") -> dict[str, int | None]:
        """For each name, the process's number, or None if it has ended."""
        found = {}
        for file in sorted(self.home.glob(f"{pattern}.pid")):
            number = int(file.read_text())
            # The number may have gone to another program since.
            found[file.stem] = number if str(self.site) in read_proc(number, "cmdline") else None
        return found

    def end(self, pattern: str = "*") -> None:
        for number in self.processes(pattern).values():
            if number:
                os.kill(number, signal.SIGKILL)
        while any(self.processes(pattern).values()):
            time.sleep(0.1)

    def log(self, name: str) -> list[str]:
        return (self.home / f"{name}.log").read_text(errors="replace").splitlines()

    def run_self(self, name: str, step: str, *more: object) -> None:
        self.launch(name, [sys.executable, "-B", __file__, step, self.site, self.host, "--disks", self.home.parent.parent, *more])


def prepare(args: Namespace) -> None:
    free = iter(args.hosts)
    counts = [args.workers + args.spares] * (OPERATORS - args.dead) + [1] * args.dead
    workers = [list(itertools.islice(free, count)) for count in counts]
    players = list(free)
    controls = [hosts[0] for hosts in workers if hosts]
    if args.control_apart:
        controls, players = players[:OPERATORS], players[OPERATORS:]
    if not players:
        sys.exit("no host is left for the load")

    site = args.site.resolve()
    if (site / "plan.json").exists():
        shutil.rmtree(site)
    site.mkdir(parents=True)
    shutil.copy(args.program, site / "bulkhead")
    shutil.copy(args.program.with_name("bulkhead-lab"), site)
    shutil.copy(args.rule, site / "lane.bh")
    operators = [word for hosts in workers for word in ("--operator", ",".join(hosts))]
    configure = [site / "bulkhead", "configure", site / "files", "--port", str(args.port), "--memory", args.memory, *operators]
    subprocess.run(configure, check=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)

    nodes: dict[str, list[Json]] = {}
    for operator, (control, hosts) in enumerate(zip(controls, workers, strict=True)):
        # `configure` has put the control node on the first port of the first worker's host.
        for file in (site / "files/cluster.toml", site / f"files/operator-{operator}/operator.toml"):
            file.write_text(file.read_text().replace(f'"{hosts[0]}:{args.port}"', f'"{control}:{args.port}"'))
        if len(hosts) > args.workers:
            file.write_text(re.sub(r"(?m)^spares = 0", f"spares = {args.spares}", file.read_text()))
        nodes.setdefault(control, []).append({"operator": operator, "worker": None})
        for worker, host in enumerate(hosts):
            nodes.setdefault(host, []).append({"operator": operator, "worker": worker})
    faults = {"dead": list(range(OPERATORS - args.dead, OPERATORS)), "lying": list(range(OPERATORS - args.lying, OPERATORS))}
    (site / "plan.json").write_text(json.dumps({"workers": args.workers, "nodes": nodes, "players": players, **faults}))
    for operator, (control, hosts) in enumerate(zip(controls, workers, strict=True)):
        print(f"operator {operator}: workers {hosts[0]} to {hosts[-1]}, control {control}")
    print(f"load: {players[0]} to {players[-1]}")


def start(machine: Machine, args: Namespace) -> None:
    machine.end()
    shutil.rmtree(machine.home, ignore_errors=True)
    shutil.copytree(machine.site / "files", machine.home / "files")
    for key in machine.home.rglob("*.key"):
        key.chmod(0o600)
    environment = {"BULKHEAD_LOG": LOG_FILTER, **os.environ}
    for node in machine.nodes:
        config = ["--config", str(machine.home / f"files/operator-{node['operator']}/operator.toml")]
        index = [] if node["worker"] is None else ["--index", str(node["worker"])]
        subprocess.run([machine.site / "bulkhead", "folder", *config, *index], check=True, stdout=subprocess.DEVNULL)
        program, fault = ("bulkhead-lab", ["--fault", "lie"]) if node["operator"] in machine.plan["lying"] else ("bulkhead", [])
        if node["worker"] is None:
            machine.launch("node-control", [machine.site / program, "control", *config, *fault], environment)
        else:
            machine.launch(f"node-worker-{node['worker']}", [machine.site / program, "worker", *config, *index, *fault], environment)
    machine.run_self("sampler", "sample")
    if any(node["operator"] in machine.plan["dead"] and node["worker"] is not None for node in machine.nodes):
        machine.run_self("killer", "die-once-deployed")


def die_once_deployed(machine: Machine, args: Namespace) -> None:
    """The ceremony needs every operator, so one that is to be dead stays until it has been given a shard."""
    while not any("bulkhead_worker::shard" in line for line in machine.log("node-worker-0")):
        time.sleep(0.2)
    machine.end("node-*")


def sample(machine: Machine, args: Namespace) -> None:
    """Prints a `Sample` on each line."""
    other = next(host for host in [*machine.plan["nodes"], *machine.plan["players"]] if host != machine.host)
    meter = Meter(interface_towards(other))
    while True:
        processes = in_sessions((machine.processes("node-*") | machine.processes("load-*")).values())
        for _ in range(round(USAGE_S / SAMPLE_S)):
            print(json.dumps(meter.sample(processes), separators=(",", ":")), flush=True)
            time.sleep(SAMPLE_S)


def load_generator(site: Path) -> Path:
    """The program that has `load` and `merge`. In the releases that we compare with, that is `bulkhead` itself."""
    has_them = subprocess.run([site / "bulkhead-lab", "load", "--help"], capture_output=True, check=False).returncode == 0
    return site / ("bulkhead-lab" if has_them else "bulkhead")


def play(machine: Machine, args: Namespace) -> None:
    if not machine.is_player:
        return
    players = machine.plan["players"]
    # For a workload's parties, `bulkhead-lab load` starts as many processes as it takes.
    market, processes = ({"workload": args.workload}, 1) if args.workload else generated_market(args, len(players))
    command = [load_generator(machine.site), "load", machine.site / "lane.bh", "--cluster", machine.home / "files/cluster.toml", "--name", "large"]
    command += ["--window", args.window, "--any-network", "--shards", machine.plan["workers"]]
    command += [*(f"--{key}={size}" for key, size in market.items()), *args.more]
    # The allocator would give its free pages back after a second, and a rush would wait for fresh ones.
    environment = {"MIMALLOC_PURGE_DELAY": "-1", **os.environ}
    for process in range(processes):
        index = players.index(machine.host) * processes + process
        own = ["--slice", f"{index}/{len(players) * processes}", "--out", machine.home / f"slice-{index}.json"]
        machine.launch(f"load-{index}", [*command, *own], environment)
    about = {"traffic": args.workload.name} if args.workload else {"traffic": args.traffic, "times": args.times}
    (machine.home / "play.json").write_text(json.dumps(about | {"window_s": args.window}))
    machine.run_self("watcher", "watch")


def generated_market(args: Namespace, players: int) -> tuple[Json, int]:
    """The sizes to give `bulkhead-lab load`, and how many processes each host needs for its parties."""
    sizes = {key: round(size * args.times) if key in SCALED else size for key, size in TRAFFIC[args.traffic].items()}
    sizes["bids"] = args.bids or sizes["bids"]
    files = FILES_A_PARTY * math.ceil((sizes["carriers"] + sizes["shippers"]) / players + 2)
    return sizes, args.processes or math.ceil(files / resource.getrlimit(resource.RLIMIT_NOFILE)[1])


def watch(machine: Machine, args: Namespace) -> None:
    """Prints when each of the first process's lines appeared, which not every release of `bulkhead-lab load` says itself."""
    name = next(iter(machine.processes("load-*")))
    seen = 0
    while True:
        is_running = machine.processes(name)[name]
        lines = machine.log(name)
        for line in lines[seen:]:
            print(json.dumps([round(time.time(), 1), line[:200]]), flush=True)
        seen = len(lines)
        if not is_running:
            return
        time.sleep(0.2)


def status(machine: Machine, args: Namespace) -> None:
    deadline = time.time() + args.wait
    while time.time() < deadline and not has_reached(machine, args.until):
        time.sleep(1)
    for name, number in machine.processes("node-*").items():
        if not number:
            print(f"{name} has ended: {' '.join(machine.log(name)[-1:])[-200:]}")
    for name, number in machine.processes("load-*").items():
        lines = machine.log(name)
        if (machine.home / f"{name.replace('load', 'slice')}.json").exists():
            print(f"{name} is done")
        else:
            closes = [line for line in lines[:-1] if " closes at " in line]
            print(f"{name}{'' if number else ' HAS FAILED'}: {'; '.join(closes[-1:] + lines[-1:])[-300:]}")


def has_reached(machine: Machine, step: str) -> bool:
    for name, number in machine.processes("load-*").items():
        if number and not (step == "bidding" and "bidding" in machine.log(name)):
            return False
    return True


def is_doomed(node: Json, count: int) -> bool:
    """Worker i serves shard i. The doomed are all of different shards, and none is operator 0's, which is left to be cut off."""
    worker = node["worker"]
    return worker is not None and worker < count and node["operator"] == 1 + worker % (OPERATORS - 1)


def kill(machine: Machine, args: Namespace) -> None:
    if any(is_doomed(node, args.workers) for node in machine.nodes):
        machine.run_self("killer", "kill-later", "--at", args.at)
        print(f"its worker dies in {args.at - time.time():.0f} s")


def kill_later(machine: Machine, args: Namespace) -> None:
    time.sleep(max(0, args.at - time.time()))
    machine.end("node-worker-*")


def report(machine: Machine, args: Namespace) -> None:
    samples = [json.loads(line) for line in machine.log("sampler")]
    nodes = machine.processes("node-*")
    loads = machine.processes("load-*")
    found: Json = {
        "host": machine.host,
        "nodes": machine.nodes,
        "ended": [name for name, number in nodes.items() if not number],
        "processor": processor(),
        "cores": len(os.sched_getaffinity(0)),
        "samples": samples,
        "workers": {name: steps_in(machine.log(name)) for name in machine.processes("node-worker-*")},
        "slices": [json.loads(file.read_text()) for file in sorted(machine.home.glob("slice-*.json"))],
        "logs": {name: digest_of(machine.log(name), args.lines) for name in nodes | loads},
    }
    if loads:
        found["play"] = json.loads((machine.home / "play.json").read_text())
        found["steps"] = [json.loads(line) for line in machine.log("watcher")]
    args.out.mkdir(parents=True, exist_ok=True)
    (args.out / f"{machine.site.name}-{machine.host}.json.gz").write_bytes(gzip.compress(json.dumps(found).encode()))

    line: Json = {"cpu_s": round(samples[-1][1]), "mib": max(sample[3] for sample in samples)}
    figures = [played["figures"] for part in found["slices"] for played in part["rounds"]]
    if loads:
        line |= {key: sum(part[key] for part in figures) for key in ("bids_sent", "bids_saved")}
        line["unfinished"] = len(loads) - len(found["slices"])
    if found["ended"]:
        line["ended"] = found["ended"]
    print(json.dumps(line, separators=(",", ":")))


def digest_of(lines: list[str], most: int) -> list[str]:
    """The first warnings and the last lines, which is all that there is room to fetch from hundreds of machines."""
    warnings = [line for line in lines[:-most] if re.search(r"WARN|ERROR|panick", line)]
    return [line[:300] for line in warnings[:most] + lines[-most:]]


def stop(machine: Machine, args: Namespace) -> None:
    machine.end()
    shutil.rmtree(machine.home, ignore_errors=True)


def reports_in(folder: Path, site: Path) -> dict[str, Json]:
    """What `report` wrote, by host."""
    found = {}
    for file in folder.rglob(f"{site.name}-*.json.gz"):
        machine = json.loads(gzip.decompress(file.read_bytes()))
        if file.name == f"{site.name}-{machine['host']}.json.gz":
            found[machine["host"]] = machine
    return found


def check_results(site: Path, players: list[Json]) -> Json | None:
    """The whole load's report, unless a slice is missing or a result is wrong."""
    with tempfile.TemporaryDirectory() as folder:
        for index, part in enumerate(part for player in players for part in player["slices"]):
            Path(folder, f"{index}.json").write_text(json.dumps(part))
        merged = subprocess.run([load_generator(site), "merge", *Path(folder).iterdir()], stdout=subprocess.PIPE, check=False)
    return json.loads(merged.stdout) if merged.returncode == 0 else None


def merge(args: Namespace) -> None:
    site = args.site.resolve()
    plan = json.loads((site / "plan.json").read_text())
    found = reports_in(args.folder, site)
    players = [found[host] for host in plan["players"] if host in found]
    operators = [found[host] for host in plan["nodes"] if host in found]
    whole = check_results(site, players)
    if whole is None:
        sys.exit("not every result is known to be right")

    # From the start of the bidding to the last result, so that admissions and handshakes do not count.
    steps = players[0]["steps"]
    first = next(at for at, line in steps if line == "bidding")
    last = max(at for player in players for at, line in player["steps"] if ": close to result" in line)
    line = {"site": site.name, "machines": len(plan["nodes"]), "workers": plan["workers"], **players[0]["play"], "results": "all right"}
    line |= {key: whole[key] for key in ("auctions", "bids_sent", "bids_saved", "sheets_sent", "receipt_ms", "close_to_result_ms", "close_moved_ms")}
    line["cleared_a_second"] = [round(played["bids_saved"] / played["close_to_result_ms"]["p99"] * 1000) for played in whole["rounds"]]
    line["rounds"] = [{key: played[key]["p99"] for key in ("close_to_result_ms", "receipt_ms")} for played in whole["rounds"]]
    line["player_lag_ms"] = whole.get("player_lag_ms")
    line |= {key: whole.get(key) for key in ("departure_ms", "players_fell_behind")} | {"unsaved": departures.of_report(whole)}
    (args.folder / "unsaved.jsonl").write_text("".join(f"{json.dumps(sheet)}\n" for sheet in whole.get("unsaved", [])))
    line["operators"] = usage(operators, first, last)
    line["cpu_us_a_bid"] = round(line["operators"]["cpu_s"] / whole["bids_saved"] * 1e6, 1)
    line["machine_cpu_us_a_bid"] = round(line["operators"]["machine_cpu_s"] / whole["bids_saved"] * 1e6, 1)
    line["load"] = usage(players, first, last)
    line["set_up_s"] = round(first - steps[0][0])
    line["ended"] = [machine["host"] for machine in operators if machine["ended"]]
    line["missing"] = [host for host in plan["nodes"] if host not in found]
    print(json.dumps(line))


def usage(machines: list[Json], first: float, last: float) -> Json:
    """What some machines spent between two times. `busiest_cores` is the most that one machine's processes used between two samples."""
    own, whole, busiest, memory = [], [], [], []
    for machine in machines:
        samples = [sample for sample in machine["samples"][:: round(USAGE_S / SAMPLE_S)] if first - USAGE_S <= sample[0] <= last + USAGE_S]
        own.append(samples[-1][1] - samples[0][1])
        whole.append(samples[-1][2] - samples[0][2])
        busiest.append(max((later[1] - earlier[1]) / (later[0] - earlier[0]) for earlier, later in itertools.pairwise(samples)))
        memory.append(max(sample[3] for sample in machine["samples"]))
    return {
        "cpu_s": round(sum(own), 1),
        "machine_cpu_s": round(sum(whole), 1),
        "busiest_cores": {"median": round(statistics.median(busiest), 2), "max": round(max(busiest), 2)},
        "mib": {"median": round(statistics.median(memory)), "max": max(memory)},
    }


def compare(args: Namespace) -> None:
    small, large = (json.loads(file.read_text()) for file in (args.small, args.large))
    growth = large["workers"] / small["workers"]
    of_linear = [round(many / few / growth, 2) for few, many in zip(small["cleared_a_second"], large["cleared_a_second"], strict=True)]
    ratios = {f"{key}_ratio": round(large[key] / small[key], 2) for key in ("cpu_us_a_bid", "machine_cpu_us_a_bid")}
    print(json.dumps({"machines": [small["machines"], large["machines"]], "cleared_of_linear": of_linear, **ratios}))


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    steps = top.add_subparsers(required=True, metavar="STEP")

    def step(action: Callable[..., None], **help: Any) -> argparse.ArgumentParser:
        added = steps.add_parser(action.__name__.replace("_", "-"), **help)
        added.set_defaults(action=action)
        return added

    def on_hosts(action: Callable[..., None], **help: Any) -> argparse.ArgumentParser:
        added = step(action, **help)
        added.add_argument("site", type=Path)
        added.add_argument("own", nargs="+", metavar="HOST", help="this machine's name; several, to try a site on one machine")
        added.add_argument("--disks", type=Path, default=ROOT / "target/disks", help="where the nodes and the bidders keep their files")
        return added

    added = step(prepare, help="write a site")
    added.add_argument("site", type=Path)
    added.add_argument("hosts", nargs="+", metavar="HOST", help="each operator's workers in turn, then any control nodes, then the load")
    added.add_argument("--workers", type=int, required=True, help="for each operator, one to a host")
    added.add_argument("--spares", type=int, default=0, help="so many more for each operator, which stand by")
    fault = added.add_mutually_exclusive_group()
    fault.add_argument("--dead", type=int, default=0, help="so many operators, the last ones, get one host each, and die once the rule is deployed")
    fault.add_argument("--lying", type=int, default=0, help="so many operators, the last ones, lie.")
    added.add_argument("--control-apart", action="store_true", help="give each control node a host, and not its first worker's")
    added.add_argument("--program", type=Path, default=ROOT / "target/release/bulkhead", help="with `bulkhead-lab` beside it")
    added.add_argument("--rule", type=Path, default=ROOT / "examples/lane.bh", help="lane.bh, of the program's release")
    added.add_argument("--memory", default="8GiB", help="for each worker")
    added.add_argument("--port", type=int, default=7000)
    on_hosts(start, help="start the nodes, on empty disks; needed before each play, on the load's hosts too")
    added = on_hosts(play, help="start the load, and return at once; whatever follows `--` goes to `bulkhead-lab load`")
    market = added.add_mutually_exclusive_group(required=True)
    market.add_argument("--times", type=float, help="the size of the whole market, in Tidewaters")
    market.add_argument("--workload", type=Path, help="a workload's folder, which the load's hosts and `merge` all find at this path")
    added.add_argument("--traffic", choices=TRAFFIC, default="dense")
    added.add_argument("--bids", type=int, help="the mean for an auction, if not the traffic's own")
    added.add_argument("--window", type=int, default=600, help="seconds")
    added.add_argument("--processes", type=int, help="on each host; by default as few as the limit on open files allows")
    added = on_hosts(status, help="say how far the load is, and which nodes have ended")
    added.add_argument("--wait", type=int, default=0, help="first wait up to so many seconds")
    added.add_argument("--until", choices=("bidding", "done"), default="done")
    added = on_hosts(kill, help="have some workers killed later, all of different shards")
    added.add_argument("--at", type=float, required=True, help="seconds since 1970, as `status` gives for the close")
    added.add_argument("--workers", type=int, default=10, help="how many")
    added = on_hosts(report, help="print a line, and write a file for `merge`")
    added.add_argument("--out", type=Path, required=True)
    added.add_argument("--lines", type=int, default=100, help="how many of each log's warnings and last lines to keep")
    on_hosts(stop, help="end the processes, and delete their files")
    added = step(merge, help="check every result, and print one line of figures")
    added.add_argument("site", type=Path)
    added.add_argument("folder", type=Path, help="has the files of `report`, at any depth")
    added = step(compare, help="hold two lines of `merge` against linear growth")
    added.add_argument("small", type=Path)
    added.add_argument("large", type=Path)
    # The script starts these itself.
    on_hosts(sample)
    on_hosts(watch)
    on_hosts(die_once_deployed)
    on_hosts(kill_later).add_argument("--at", type=float)
    return top


def main() -> None:
    words = sys.argv[1:]
    end = words.index("--") if "--" in words else len(words)
    args = parser().parse_args(words[:end])
    args.more = words[end + 1 :]
    if "own" not in args:
        args.action(args)
        return
    for host in args.own:
        machine = Machine(args, host)
        if machine.nodes or machine.is_player:
            args.action(machine, args)


if __name__ == "__main__":
    main()
