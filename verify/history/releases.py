#!/usr/bin/env python3
"""Runs real operators on different releases, and looks for a mask on two values.

Each release is this tree with one line retuned, built in a copy. All of them are also changed to log a sketch of what
each gate's mask covers, and to ignore the circuits' hash on request. For each retuning there are two runs:

- A control, in which operator 6 ignores the hash. It must put masks on two values, or the retuning shows nothing.
- The real one. Operator 6 changes release in an open window, and four more as they start to compute the next. The
  deployment stalls, says why, is moved by `admin circuits`, and ends with the interpreter's results and its lasting
  state. No mask may cover two values, and nobody may be named.

The release `panics` instead deploys circuits that panic, and moves from them to the stock ones.

Each release takes a minute or two to build, so this is not among the quick tests.
"""
import argparse
import json
import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import contextmanager
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "mutants"))
from mutants import ROOT, copy_tree

RULE = ROOT / "examples/budget.bh"
OPERATORS = range(7)
PATIENCE_S = 120

# Each edit is a file under crates/, some text that is in it, and what takes its place.
RETUNINGS = {
    "price": ("engine/src/estimate.rs", "= 3 * CostModel::OPENED_BIT / 2;", "= CostModel::OPENED_BIT / 8;"),
    "heats": ("engine/src/machine/tournament/stages.rs", "WIDE_ANDS_A_BID_MAX: u64 = 48;", "WIDE_ANDS_A_BID_MAX: u64 = 0;"),
    "pending": ("circuit/src/schedule.rs", "PENDING_GATES: usize = 1 << 18;", "PENDING_GATES: usize = 1 << 9;"),
    "weight": ("worker/src/shard/clearing/table.rs", "AUCTION_WEIGHT: usize = 2;", "AUCTION_WEIGHT: usize = 200;"),
    "tuning": ("deployment/src/tuning.rs", "::Network {\n        round_trip_micros,", "::Network {\n        round_trip_micros: round_trip_micros / 100,"),
}
PANIC = (
    "engine/src/committee/mod.rs",
    "        let mut inheritances =",
    '        assert!(batch.window.round != 1, "a gate has no inputs");\n        let mut inheritances =',
)
PROBES = [
    ("mpc-core/src/mask_ledger.rs", "LEDGER.with_borrow(Option::is_some)", "true"),
    (
        "mpc-core/src/mask_ledger.rs",
        "    let sketches = shares.planes.each_ref().map(|plane| sketch(plane, group));\n",
        """    let sketches @ [a, b, c] = shares.planes.each_ref().map(|plane| sketch(plane, group));
    let line = format!("{:.24}-{place} {a} {b} {c}\\n", block.to_string());
    std::io::Write::write_all(&mut std::io::stdout(), line.as_bytes()).ok();
""",
    ),
    (
        "worker/src/shard/lifecycle.rs",
        "if !self.context.release.has_circuits(wanted) {",
        'if !self.context.release.has_circuits(wanted) && std::env::var_os("IGNORE_HASH").is_none() {',
    ),
]


def build_edited(tree, edits, *options):
    """Builds a copy of this tree with these edits, and gives the folder of its binaries."""
    copy_tree(tree)
    for path, old, new in edits:
        source = tree / "crates" / path
        if old not in source.read_text():
            sys.exit(f"{path} no longer has {old!r}")
        source.write_text(source.read_text().replace(old, new, 1))
    subprocess.run(["cargo", "build", "--quiet", "--locked", "--workspace", *options], cwd=tree, check=True)
    return Path(os.environ.get("CARGO_TARGET_DIR", tree / "target")) / "debug"


def build(name, edits, folder):
    """Gives the binary of this tree with these edits, which is kept in `folder` for later runs."""
    binary = folder / f"bulkhead-{name}"
    if not binary.exists():
        print(f"building {name}", flush=True)
        shutil.copy(build_edited(folder / "tree", PROBES + edits, "--bin", "bulkhead") / "bulkhead", binary)
    return binary


def multiply(x, y):
    """In GF(8), as `sharing::field` has it."""
    product = 0
    for bit in range(3):
        if y >> bit & 1:
            product ^= x
        x <<= 1
        if x & 8:
            x ^= 0b1011
    return product


POINTS = [1, 2, 4, 3, 6, 7, 5]
INVERSES = [0, 1, 5, 6, 7, 2, 3, 4]


def value_of(shares):
    """The word of which three operators have these shares."""
    value = 0
    for operator, planes in shares:
        weight = 1
        for other, _ in shares:
            if other != operator:
                weight = multiply(weight, multiply(POINTS[other], INVERSES[POINTS[operator] ^ POINTS[other]]))
        for index, plane in enumerate(planes):
            if multiply(weight, 1 << index) & 1:
                value ^= plane
    return value


def covers_two_values(uses):
    """`uses` are all the different shares that any operator has put one mask on."""
    shares = sorted(uses)
    if len({operator for operator, _ in shares}) < len(shares):
        return True
    return len({value_of([*shares[:2], third]) for third in shares[2:]}) > 1


def free_ports(count):
    """The first of so many ports that nobody listens on."""
    for first in range(18000, 30000, 100):
        sockets = [socket.socket() for _ in range(count)]
        try:
            for port, probe in enumerate(sockets, first):
                probe.bind(("127.0.0.1", port))
            return first
        except OSError:
            continue
        finally:
            for probe in sockets:
                probe.close()
    sys.exit("there are no free ports")


def wait_for(what, find, pause_s=0.1):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := find()):
        if time.monotonic() > deadline:
            raise AssertionError(f"never came true: {what}")
        time.sleep(pause_s)
    return found


class Cluster:
    """Seven operators on loopback, and a workload that is played on them."""

    def __init__(self, site, binary):
        self.site = site
        self.binary = binary
        self.nodes = {}
        self.player = None
        self.environment = {
            **os.environ,
            "BULKHEAD_CLUSTER": str(site / "cluster.toml"),
            "BULKHEAD_ADMIN_KEY": str(site / "admin.key"),
        }

    def command(self, *arguments, binary=None, check=True):
        run = subprocess.run(
            [binary or self.binary, *map(str, arguments)], cwd=self.site, env=self.environment, capture_output=True, text=True
        )
        assert run.returncode == 0 or not check, run.stderr
        return run.stdout

    def found(self):
        admin = self.command("keygen", "--out", "admin.key").strip()
        hosts = []
        for _ in OPERATORS:
            hosts += ["--operator", "127.0.0.1", "--admin", admin]
        self.command("configure", ".", "--port", free_ports(14), *hosts)
        for operator in OPERATORS:
            for node in [[], ["--index", 0]]:
                self.command("folder", "--config", f"operator-{operator}/operator.toml", *node)
            self.start(operator, self.binary)
        wait_for("the ceremony ends", lambda: [status["phase"] for status in self.statuses()] == ["ready"] * 7)

    def start(self, operator, binary, *options, **variables):
        """Kills the operator's processes, if they run, and starts them from this binary."""
        self.kill(operator)
        folder = self.site / f"operator-{operator}"
        with open(folder / "masks", "ab") as masks, open(folder / "log", "ab") as log:
            for role in ["control", "worker"]:
                arguments = [binary, role, "--config", folder / "operator.toml", *options]
                process = subprocess.Popen(arguments, stdout=masks, stderr=log, env={**os.environ, **variables})
                self.nodes.setdefault(operator, []).append(process)

    def kill(self, *operators):
        """All are signalled before any is waited for, or the last would have time to finish a computation."""
        processes = [process for operator in operators for process in self.nodes.pop(operator, [])]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def play(self, rounds):
        self.command("generate", RULE, "--out", "load", "--rounds", rounds, "--auctions", 24, "--members", 12, "--slots", 4)
        arguments = ["run", RULE, "load", "--out", "out", "--cluster", "cluster.toml", "--window", "8"]
        arguments += ["--for-rtt-ms", "60", "--for-mbit", "1000", "--patience", str(PATIENCE_S)]
        with open(self.site / "player.log", "wb") as log:
            self.player = subprocess.Popen([self.binary, *arguments], cwd=self.site, env=self.environment, stdout=log, stderr=log)
        self.wait_for_deployment("the clock is set", lambda deployment: deployment["closes"])

    def statuses(self):
        return [json.loads(line) for line in self.command("status", "--json", check=False).splitlines()]

    def wait_for_deployment(self, what, holds):
        def find():
            return next((it for status in self.statuses() for it in status["deployments"] if holds(it)), None)

        return wait_for(what, find)

    def wait_for_stalls(self, operators, words):
        def find():
            lines = self.command("status", check=False).splitlines()
            stalls = [line.strip() for line in lines if "STALLED" in line and words in line]
            return len(stalls) == operators and stalls

        print(" ", wait_for(f"{operators} operators say {words!r}", find)[0])

    def masks_bytes(self, operator):
        return (self.site / f"operator-{operator}/masks").stat().st_size

    def move_to(self, binary):
        name = self.wait_for_deployment("there is a deployment", lambda _: True)["name"]
        print(" ", self.command("admin", "circuits", name, binary=binary).strip())

    def finish(self):
        """Gives the run's report, once its results have been held against the interpreter's."""
        assert self.player.wait() == 0, (self.site / "player.log").read_text()
        expected = self.command("eval", RULE, "out/agreed")
        assert (self.site / "out/results.jsonl").read_text() == expected, "the results are not the interpreter's"
        return json.loads((self.site / "out/report.json").read_text())

    def count_masks(self):
        """How many masks of gates were used, and how many of them on two values."""
        uses = defaultdict(set)
        for operator in OPERATORS:
            for line in (self.site / f"operator-{operator}/masks").read_text().splitlines():
                mask, *planes = line.split()
                uses[mask].add((operator, tuple(map(int, planes))))
        return len(uses), sum(map(covers_two_values, uses.values()))


@contextmanager
def running(binary):
    """The folder is kept if anything fails."""
    cluster = Cluster(Path(tempfile.mkdtemp(prefix="releases-")), binary)
    try:
        cluster.found()
        yield cluster
    except BaseException:
        print(f"The logs are in {cluster.site}.", file=sys.stderr)
        raise
    finally:
        if cluster.player:
            cluster.player.kill()
            cluster.player.wait()
        cluster.kill(*OPERATORS)
    shutil.rmtree(cluster.site)


def control(stock, retuned):
    with running(stock) as cluster:
        cluster.start(6, retuned, IGNORE_HASH="1")
        cluster.play(rounds=1)
        report = cluster.finish()
        masks, conflicts = cluster.count_masks()
        print(f"  ignoring the hash: {conflicts} of {masks} masks on two values, named {report['named']}")
        assert conflicts > 0, "this retuning changes no circuit of the workload"


def change_of_release(stock, retuned):
    with running(stock) as cluster:
        cluster.play(rounds=3)
        time.sleep(3)
        cluster.start(6, retuned)
        cluster.wait_for_stalls(1, "admin circuits")
        cluster.wait_for_deployment("round 0 is published", lambda deployment: deployment["published"])
        assert cluster.masks_bytes(6) == 0, "operator 6 computed with other circuits"

        # They are killed as soon as one of them has put a mask on a gate of round 1.
        time.sleep(1)
        before = cluster.masks_bytes(5)
        wait_for("round 1 is being computed", lambda: cluster.masks_bytes(5) > before, pause_s=0.001)
        cluster.kill(5, 4, 3, 2)
        for operator in [5, 4, 3, 2]:
            cluster.start(operator, retuned)
        cluster.wait_for_stalls(5, "round 1,")
        cluster.move_to(retuned)
        cluster.wait_for_stalls(2, "admin circuits")
        check_ending(cluster)


def panic(stock, panics):
    with running(panics) as cluster:
        cluster.play(rounds=3)
        cluster.wait_for_stalls(7, "round 1, stage 0, shard 0: its circuits panicked: a gate has no inputs")
        cluster.wait_for_deployment("round 2 is agreed", lambda deployment: deployment["open"]["round"] > 2)
        assert all(process.poll() is None for processes in cluster.nodes.values() for process in processes)
        for operator in OPERATORS:
            cluster.start(operator, stock)
        cluster.move_to(stock)
        report = check_ending(cluster)
        assert report["bids_saved"] == report["bids_sent"], "bids were refused while the window was stalled"


def check_ending(cluster):
    report = cluster.finish()
    masks, conflicts = cluster.count_masks()
    saved = f"{report['bids_saved']} of {report['bids_sent']} bids saved"
    print(f"  {conflicts} of {masks} masks on two values, named {report['named']}, {saved}, results right")
    assert masks > 0 and conflicts == 0 and not report["named"]
    return report


def main():
    names = [*RETUNINGS, "panics"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=names, default=names)
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep the builds here, and use those that are there")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = (arguments.keep or Path(scratch)).resolve()
        stock = build("stock", [], folder)
        for name in arguments.only:
            release = build(name, [RETUNINGS.get(name, PANIC)], folder)
            print(name, flush=True)
            if name == "panics":
                panic(stock, release)
            else:
                control(stock, release)
                change_of_release(stock, release)


if __name__ == "__main__":
    main()
