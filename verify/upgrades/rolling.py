#!/usr/bin/env python3
"""Upgrades seven real operators one by one under load, and takes them back, with builds that really differ.

- `outside` differs in a comment of the engine and in two timers. It must take no motion.
- `circuit` has another price for a product, marked with `changed!`. The ledger must move to it by itself.
- `protocol` has a further protocol version. Operator 6 stays behind, and must stop at the raise and say why.

Each operator is killed, started on the other build, killed again while it starts, and started. In the run without
cheaters that happens at a close. In the run with two liars it happens just after a round's results, as the runbook
says, since a third fault at a close would hold up any cluster. The results must be the interpreter's, no round may be
late, no mask may cover two values, and no honest operator may be named.

Each build takes a minute or two, and so does each run, so this is not among the quick tests.
"""

import argparse
import importlib
import random
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "history"))
releases: Any = importlib.import_module("releases")

Edit = tuple[str, str, str]
Json = dict[str, Any]

WINDOW_S = 6
LATE_MS = WINDOW_S * 1000 / 2
LIARS = (1, 4)

ADDED = re.compile(r"(?ms)^( *)bulkhead_\w+::added! \{\n(.*?)^\1\}\n")
CHANGED = re.compile(r"(?ms)^( *)bulkhead_circuit::changed!\(\n.*?,\n(.*?),\n.*?^\1\)")


def without_marks() -> list[Edit]:
    """Replaces each mark of this release's circuits by its newest side, as the next release will."""
    crates = Path(__file__).resolve().parents[2] / "crates"
    return [
        (str(path.relative_to(crates)), mark[0], mark[2])
        for path in sorted(crates.glob("*/src/**/*.rs"))
        for pattern in (ADDED, CHANGED)
        for mark in pattern.finditer(path.read_text())
    ]


EDITS: dict[str, list[Edit]] = {
    "stock": [],
    "outside": [
        ("engine/src/estimate.rs", "/// One and a half opened bits.", "/// An opened bit and a half."),
        ("worker/src/shard/clearing/pool.rs", "Duration::from_millis(", "Duration::from_millis(1 + "),
        ("control/src/node/mod.rs", "PERIOD: Duration = Duration::from_secs(1)", "PERIOD: Duration = Duration::from_secs(2)"),
    ],
    "circuit": [
        *without_marks(),
        (
            "engine/src/estimate.rs",
            "CostModel::OPENED_BIT, PRODUCT_PRICE)",
            "CostModel::OPENED_BIT, bulkhead_circuit::changed!(_version, CostModel::OPENED_BIT / 8, PRODUCT_PRICE))",
        ),
    ],
    "protocol": [("protocol/src/release.rs", "newest: SECOND_PROTOCOL,", "newest: SECOND_PROTOCOL + 1,")],
}


def renaming(name: str) -> Edit:
    version = 'env!("CARGO_PKG_VERSION")'
    return "deployment/src/release.rs", version, f'concat!({version}, "+{name}")'


def edits_of(name: str) -> list[Edit]:
    return [*releases.PROBES, *EDITS[name], renaming(name)]


def build(name: str, folder: Path) -> Path:
    """Gives `bulkhead` of this build, which is kept in `folder` for later runs, beside its `bulkhead-lab`."""
    kept = folder / name
    if not kept.exists():
        print(f"building {name}", flush=True)
        built = releases.build_edited(folder / "tree", edits_of(name), "--bins")
        kept.mkdir()
        for binary in ["bulkhead", "bulkhead-lab"]:
            shutil.copy(built / binary, kept)
    return kept / "bulkhead"


class Run:
    """A cluster that plays a workload while its operators change builds."""

    def __init__(self, cluster: Any, liars: tuple[int, ...], chance: random.Random, player: Path, rounds: int) -> None:
        self.cluster = cluster
        self.liars = liars
        self.chance = chance
        for liar in liars:
            self.start(liar, cluster.binary)
            self.wait_until_back(liar, cluster.binary)
        sizes = ["--rounds", rounds, "--auctions", 48, "--members", 12, "--slots", 4]
        cluster.command("generate", releases.RULE, "--out", "load", *sizes)
        arguments = ["run", releases.RULE, "load", "--out", "out", "--cluster", "cluster.toml", "--window", str(WINDOW_S)]
        arguments += ["--for-rtt-ms", "60", "--for-mbit", "1000", "--any-network", "--patience", "60"]
        with open(cluster.site / "player.log", "wb") as log:
            cluster.player = subprocess.Popen(
                [player, *arguments], cwd=cluster.site, env=cluster.environment, stdout=log, stderr=log
            )
        self.wait_for("a round is published", lambda deployment: deployment["published"])

    def wait_for(self, what: str, holds: Callable[[Json], object]) -> Json:
        deployment: Json = self.cluster.wait_for_deployment(what, holds)
        return deployment

    def start(self, operator: int, binary: Path) -> None:
        if operator in self.liars:
            self.cluster.start(operator, binary.with_name("bulkhead-lab"), "--fault", "lie")
        else:
            self.cluster.start(operator, binary)

    def wait_until_back(self, operator: int, binary: Path) -> None:
        def is_back(status: Json) -> bool:
            logged = dict(status["releases"]).get(operator, {"name": ""})
            serves = all(worker["alive"] and worker["serving"] == len(worker["shards"]) for worker in status["workers"])
            is_ready = status["operator"] == operator and status["phase"] == "ready"
            return bool(is_ready and serves and logged["name"].endswith(binary.parent.name))

        releases.wait_for(f"operator {operator} is back", lambda: any(map(is_back, self.cluster.statuses())))

    def roll(self, binary: Path, operators: int = 7) -> None:
        for operator in self.chance.sample(range(operators), operators):
            self.wait_for_the_moment()
            self.start(operator, binary)
            time.sleep(self.chance.uniform(0, 0.5))
            self.start(operator, binary)
            self.wait_until_back(operator, binary)
        assert self.cluster.player.poll() is None, "the load ended before the last operator had changed"

    def wait_for_the_moment(self) -> None:
        now = self.wait_for("a close is set", lambda deployment: deployment["closes"])
        if self.liars:
            self.wait_for("the round is published", lambda it: it["published"]["round"] >= now["open"]["round"])
        else:
            time.sleep(max(0, now["closes"] / 1e6 - time.time() + self.chance.uniform(-0.1, 0.1)))

    def wait_until_on(self, serial: int) -> None:
        self.wait_for(
            f"a round is published under serial {serial}",
            lambda it: it["circuits"]["serial"] == serial and it["published"]["round"] >= it["circuits_since"],
        )

    def check(self) -> None:
        report = self.cluster.finish()
        masks, conflicts = self.cluster.count_masks()
        waits = sorted(round(it["close_to_result_ms"]["max"]) for it in report["rounds"])
        print(f"  {len(waits)} rounds, results right, {report['bids_saved']} of {report['bids_sent']} bids saved")
        print(f"  close to result: {waits[len(waits) // 2]} ms in the median round, {waits[-1]} ms in the worst")
        print(f"  {conflicts} of {masks} masks on two values, named {report['named']}", flush=True)
        assert masks > 0
        assert conflicts == 0
        assert {int(name[-1]) for name in report["named"]} <= set(self.liars), "an honest operator is named"
        assert report["close_moved_ms"] == 0, "a close was moved"
        assert waits[-1] < LATE_MS, "a round was late"


def outside(run: Run, stock: Path, new: Path) -> None:
    run.roll(new)
    run.roll(stock)
    run.wait_until_on(0)


def circuit(run: Run, stock: Path, new: Path) -> None:
    run.roll(new)
    run.wait_until_on(1)
    run.cluster.command("admin", "release", binary=stock)
    run.wait_until_on(2)
    run.roll(stock)


def protocol(run: Run, stock: Path, new: Path) -> None:
    cluster = run.cluster
    run.roll(new, operators=6)
    run.wait_for_the_moment()
    cluster.command("admin", "release", binary=new)
    for stops in [1, 2]:
        assert cluster.nodes[6][0].wait(timeout=30) != 0
        assert (cluster.site / "operator-6/log").read_text().count("run a release that has protocol") >= stops
        run.start(6, stock if stops == 1 else new)
    run.wait_until_back(6, new)
    worker = cluster.nodes[6].pop()
    worker.kill()
    worker.wait()
    for command in [["worker", "--config", "operator-6/operator.toml"], ["admin", "release"]]:
        old = subprocess.run(
            [stock, *command], cwd=cluster.site, env=cluster.environment, capture_output=True, check=False, timeout=30
        )
        assert b"run a release that has protocol" in old.stderr, old
    run.start(6, new)


TRIALS = {"outside": (outside, 20), "circuit": (circuit, 27), "protocol": (protocol, 12)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=list(TRIALS), default=list(TRIALS))
    parser.add_argument("--liars", nargs="+", type=int, choices=[0, 2], default=[0, 2], help="how many, in each run")
    parser.add_argument("--seed", type=int, default=0, help="picks the order of the operators, and when each is killed")
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep the builds here, and use those that are there")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        folder = (arguments.keep or Path(scratch)).resolve()
        stock = build("stock", folder)
        for name in arguments.only:
            new = build(name, folder)
            trial, rounds = TRIALS[name]
            if name == "circuit":
                # The two builds must clash if they ignore their hashes, or the runs show nothing.
                releases.control(new, stock)
            for liars in arguments.liars:
                print(f"{name}, with {liars} liars", flush=True)
                with releases.running(stock) as cluster:
                    # The player ends by reading the log, which it cannot do beyond a protocol that it lacks.
                    player = new if name == "protocol" else stock
                    run = Run(cluster, LIARS[:liars], random.Random(f"{name} {liars} {arguments.seed}"), player, rounds)
                    trial(run, stock, new)
                    run.check()


if __name__ == "__main__":
    main()
