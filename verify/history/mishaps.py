#!/usr/bin/env python3
"""Stages the requests and faults behind the known bugs on stock processes, and holds each run against the promises.

Unlike faults.py it runs the operators itself, with the default settings and on real file systems (machines.py). It needs
root. Each run has a load, which `bulkhead run --cluster` plays and history.py checks, and beside it the bidders and
administrators of by_hand.py. A run that fails keeps its folder. Exits as history.py does.
"""
import argparse
import fcntl
import os
import re
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Callable

import budget
import by_hand
from faults import CHECKS, ROOT, call
from machines import EVERYONE, WITNESSES, Broken, Machines, await_, system
from plant import plant

WINDOW_S = 20
PATIENCE_S = 180
LOAD = "--auctions 200 --bids 50 --carriers 20 --shippers 40 --sheets 60"
INSIDE = "BULKHEAD_IN_NAMESPACES"
SIOCSIFFLAGS, UP_AND_RUNNING = 0x8914, 0x41


class Clock:
    """Tells a schedule where the load is. Its rounds close at 0 s, 20 s, 40 s and so on, unless a close moves."""

    def __init__(self, machines, out):
        self.machines = machines
        history = out / "history.jsonl"
        await_("the load has a clock", lambda: history.exists() and '"close_us"' in history.read_text(), PATIENCE_S)
        self.first_close_s = int(re.search(r'"close_us":(\d+)', history.read_text())[1]) / 1e6

    def at(self, seconds):
        time.sleep(max(0, self.first_close_s + seconds - time.time()))

    def is_published(self, round_):
        # The load is the second deployment.
        logs = (self.machines.log((operator, "control")).read_text() for operator in EVERYONE)
        return any(f"published window=d1-r{round_}-" in log for log in logs)

    def published(self, round_):
        await_(f"round {round_} is published", lambda: self.is_published(round_), PATIENCE_S)


@dataclass
class Mishap:
    script: Callable
    rule: str = "lane"
    rounds: int = 3
    workers: int = 1
    cheats: dict = field(default_factory=dict)
    # More than two are faulty at some time, so a close may move.
    many_faulty: bool = False
    must_move: str = ""
    # It is given the machines before any node has started.
    prepare: Callable = lambda machines: None
    # How much too early wrong clocks may close a round.
    early_s: float = 0


MISHAPS = {}


def mishap(**settings):
    def register(script):
        MISHAPS[script.__name__.replace("_", "-")] = Mishap(script, **settings)
        return script

    return register


@mishap(rounds=2)
def healthy(machines, clock):
    """The control."""


@mishap(rule="budget", many_faulty=True)
def power_cuts(machines, clock):
    """All seven lose their unsynced writes: in a rush, and as a round is published and not yet stored."""
    clock.at(-1.5)
    machines.cut_power(EVERYONE)
    machines.start(EVERYONE)
    clock.published(1)
    machines.cut_power(EVERYONE)
    machines.start(EVERYONE)


@mishap(rule="capacity", many_faulty=True)
def power_cuts_in_pairs(machines, clock):
    for seconds, pair in (-8, [0, 1]), (-0.4, [2, 3]), (10, [4, 5]), (20.1, [6, 0]), (39.7, [1, 2]):
        clock.at(seconds)
        machines.cut_power(pair)
        machines.start(pair)
        machines.await_ready(pair)


@mishap(rounds=2, many_faulty=True)
def five_back_from_a_power_cut(machines, clock):
    clock.at(-5)
    machines.cut_power(EVERYONE)
    machines.start(range(5))
    try:
        await_("rounds go on by themselves with five back", lambda: clock.is_published(0), 60)
    except Broken as breach:
        machines.breaches.append(str(breach))
    machines.start(EVERYONE)


@mishap(many_faulty=True)
def killed_with_two_dead(machines, clock):
    clock.at(-10)
    machines.kill([5, 6])
    clock.at(-1)
    machines.kill(range(5))
    machines.start(range(5))
    clock.published(1)
    machines.start(EVERYONE)


@mishap(rule="tender", many_faulty=True)
def failed_syncs(machines, clock):
    """Nodes start again on pages that never reached the disk. What they save afterwards must outlive a power cut."""
    clock.at(-12)
    for disk in machines.disks:
        disk.fail_writes()
    failed = []
    await_("five nodes stop on a failed sync", lambda: failed.extend(machines.reap_failed(EVERYONE)) or len(failed) >= 5)
    for disk in machines.disks:
        disk.mend_writes()
    # A node learns of a write that failed only at its next sync.
    for _ in range(10):
        machines.reap_failed(EVERYONE)
        machines.start(EVERYONE)
        time.sleep(0.5)
    machines.await_ready(EVERYONE)
    machines.cut_power(EVERYONE)
    machines.start(EVERYONE)


@mishap(many_faulty=True)
def failed_mounts(machines, clock):
    five = range(5)
    clock.at(-6)
    machines.cut_power(five)
    for operator in five:
        machines.disks[operator].unmount()
    machines.start(five)
    machines.await_exits(machines.nodes(five), 1)
    clock.at(2)
    for operator in five:
        machines.disks[operator].mount()
    machines.start(five)


def put_back_backups(machines, clock, old, meanwhile=lambda: None):
    """Only operators 0 to 4 get the bids that the backups lack, and 3 and 4 are away when the old disks come back."""
    clock.at(-14)
    machines.back_up(old)
    machines.kill([5, 6])
    clock.at(-4)
    machines.pause([3, 4])
    machines.cut_power(old)
    machines.restore(old)
    machines.start(EVERYONE)
    meanwhile()
    clock.at(30)
    machines.resume([3, 4])


@mishap(rule="tender", rounds=2, many_faulty=True)
def three_backups(machines, clock):
    put_back_backups(machines, clock, [0, 1, 2])


@mishap(rule="tender", rounds=2, many_faulty=True)
def two_backups(machines, clock):
    put_back_backups(machines, clock, [1, 2])


@mishap(rule="tender", rounds=2, many_faulty=True, cheats={0: "omit", 1: "omit"})
def a_backup_and_two_cheaters(machines, clock):
    put_back_backups(machines, clock, [2])


@mishap(rule="budget", many_faulty=True)
def damaged_disks(machines, clock):
    clock.at(-4)
    machines.kill([0, 1])
    for operator in 0, 1:
        machines.flip_a_bit((operator, "worker-0"), "journal-intake-d1-r0-*")
    machines.start([0, 1])
    clock.published(0)
    machines.await_ready(EVERYONE)
    if not all("journal-damaged" in machines.log((operator, "worker-0")).read_text() for operator in (0, 1)):
        machines.breaches.append("a worker has not noticed that its journal is damaged")
    time.sleep(3)
    machines.kill([2, 3])
    machines.flip_a_bit((2, "worker-0"), "journal-record-d1-r0-*")
    machines.flip_a_bit((3, "control"), "journal-*")
    machines.start([2, 3])
    machines.await_exits([(3, "control")], 1)
    machines.replace_folder((3, "control"))
    machines.start([3])
    machines.await_ready(EVERYONE)
    # From here on, nothing goes without the four that were damaged.
    machines.kill([5, 6])
    clock.published(2)
    machines.start([5, 6])


@mishap(rule="budget", rounds=4, many_faulty=True)
def replaced_in_turn(machines, clock):
    """Each operator's disk is replaced as soon as the one before says that it is ready, twice over."""
    for round_ in 0, 1:
        clock.published(round_)
        for operator in EVERYONE:
            machines.kill([operator])
            for node in machines.nodes([operator]):
                machines.replace_folder(node)
            machines.start([operator])
            machines.await_ready([operator])


@mishap(rule="budget", rounds=4, workers=2, many_faulty=True)
def drains_at_once(machines, clock):
    def drain(index, *options):
        def one(operator):
            machines.say("drain", "--admin-key", f"{operator}=admin.key", machines.worker_addresses(operator)[index], *options)

        machines.note(f"drain {index} {options}")
        with ThreadPoolExecutor(len(EVERYONE)) as pool:
            list(pool.map(one, EVERYONE))

    clock.at(-1)
    drain(0)
    clock.published(1)
    drain(0, "--undo")
    drain(1)


@mishap(rule="market")
def stopped_in_turn(machines, clock):
    for operator in EVERYONE:
        clock.at(-0.5 + 5 * operator)
        machines.terminate([operator])
        machines.start([operator])
        machines.await_ready([operator])


@mishap()
def hung_disks(machines, clock):
    clock.at(-5)
    with machines.disks[1].hanging(), machines.disks[4].hanging():
        clock.at(35)
        for node in machines.nodes([1, 4]):
            if machines.is_ready(node):
                machines.breaches.append(f"{node} says that it is ready, though its disk has hung for 40 s")


@mishap(rule="budget", rounds=4, many_faulty=True)
def motions_at_the_close(machines, clock):
    """Other circuits at a close, and for a window that is published and not stored. New seeds at a close."""

    def retune(rtt_ms):
        machines.note(f"circuits for {rtt_ms} ms")
        for name in load, by_hand.NAME:
            machines.say("admin", "circuits", name, "--for-rtt-ms", rtt_ms, "--any-network")

    load = re.search(r"budget-\w{8}", machines.attempt("status")[1])[0]
    clock.at(-0.1)
    retune(60)
    clock.published(1)
    machines.kill_nodes([(operator, "worker-0") for operator in EVERYONE])
    retune(1)
    machines.start(EVERYONE)
    clock.at(39.8)
    machines.say("renew")
    retune(60)


@mishap(many_faulty=True, cheats={1: "false-outage", 4: "omit"}, must_move="0")
def an_outage_beside_cheaters(machines, clock):
    clock.at(-6)
    machines.kill([0, 2, 3])
    clock.at(3)
    machines.start([0, 2])
    clock.at(6)
    machines.start([3])


def restart_a_third(machines, clock):
    """Beside two cheaters, nothing may go without it."""
    clock.at(8)
    machines.kill([3])
    clock.at(11)
    machines.start([3])


for first, second, rule in [
    ("stuff", "stuff", "lane"),
    ("outrun", "outrun", "lane"),
    ("forge", "replay", "tender"),
    ("slander", "bad-leader", "budget"),
    ("double-seal", "late-seal", "market"),
    ("early-seal", "fickle", "lane"),
    ("favour", "sore-loser", "capacity"),
    ("flood", "mute-leader", "lane"),
    ("lie", "silent", "budget"),
]:
    MISHAPS[f"{first}-and-{second}"] = Mishap(restart_a_third, rule, cheats={1: first, 5: second}, many_faulty=True)


def write_workload(name, folder):
    mishap = MISHAPS[name]
    seed = sum(name.encode())
    rule = "tender" if mishap.rule == "budget" else mishap.rule
    options = f"--rule {rule} --rounds {mishap.rounds} --equivocate 0.0005 --seed {seed} {LOAD}"
    subprocess.run([sys.executable, ROOT / "verify/oracle/generate.py", folder, *options.split()], check=True)
    plant(folder, WINDOW_S, [-12, -8, -4], seed)
    if mishap.rule == "budget":
        budget.convert(folder, seed)


def play(mishap, machines, hands, folder):
    rule = ROOT / f"examples/{mishap.rule}.bh"
    options = ["--window", WINDOW_S, "--patience", PATIENCE_S, "--shards", mishap.workers, "--cluster", "cluster.toml"]
    with open(folder / "log", "a") as log:
        load = machines.command("run", rule, folder / "workload", "--out", folder / "out", *options, stdout=log)
    with ThreadPoolExecutor(1) as pool:
        bidding = pool.submit(hands.play)
        try:
            mishap.script(machines, Clock(machines, folder / "out"))
            if load.poll() == 0:
                machines.note("the load was over before the faults")
            if load.wait():
                raise Broken(f"the load failed: {(folder / 'log').read_text()[-400:]}")
        finally:
            load.kill()
            load.wait()
            hands.is_over.set()
        bidding.result()
    honest = [operator for operator in EVERYONE if operator not in mishap.cheats]
    machines.await_ready(honest)
    hands.read_everything_again()
    machines.say("evidence", "--admin-key", f"{honest[0]}=admin.key", "--fetch", "evidence.json")
    machines.terminate(honest)


def check_the_load(mishap, folder, binaries):
    """Returns the exit code of history.py, and what it and the audit say."""
    out, log = folder / "out", folder / "log"
    for path in folder.glob("site/operator-*/*.log"):
        (out / "disks" / path.parent.name).mkdir(exist_ok=True)
        shutil.copy(path, out / "disks" / path.parent.name)
    options = ["--workload", folder / "workload", "--window", WINDOW_S] + ["--many-faulty"] * mishap.many_faulty
    options += ["--early", mishap.early_s]
    liars = [operator for operator, cheat in mishap.cheats.items() if cheat == "lie"]
    for option, operators in ("--cheaters", mishap.cheats), ("--must-name", liars), ("--must-move", mishap.must_move.split()):
        if operators:
            options += [option, ",".join(map(str, operators))]
    code, said = call([sys.executable, CHECKS / "history.py", out, *options], log)
    audit_code, audit_said = call([binaries / "bulkhead", "audit", out], log)
    if audit_code:
        return 1, f"the audit failed: {audit_said[-400:]}\n{said}"
    return code, said


def try_mishap(name, folder, binaries):
    """Returns `ok`, `SLOW` or `BROKEN`, and what there is to say."""
    mishap = MISHAPS[name]
    write_workload(name, folder / "workload")
    machines = Machines(folder / "site", binaries, mishap.workers, mishap.cheats)
    hands = None
    try:
        mishap.prepare(machines)
        machines.start(EVERYONE)
        machines.await_ready(EVERYONE)
        hands = by_hand.ByHand(machines, name)
        play(mishap, machines, hands, folder)
    except Broken as breach:
        machines.breaches.append(str(breach))
    finally:
        if hands:
            hands.finish()
        machines.remove()
    events = hands.events if hands else []
    found = machines.breaches + list(by_hand.breaches(events))
    code, said = check_the_load(mishap, folder, binaries) if (folder / "out/report.json").exists() else (1, "no history")
    said = "; ".join([said, by_hand.summary(events), *machines.remarks])
    if "the load was over" in (machines.folder / "faults.txt").read_text():
        said += "; the load was over before the faults"
    if found:
        return "BROKEN", "\n    ".join([f"{len(found)} breaches", *found[:12], said])
    return {0: "ok", 3: "SLOW"}.get(code, "BROKEN"), said


def enter_namespaces():
    if INSIDE not in os.environ:
        os.environ |= {INSIDE: "1", "BULKHEAD_HEAVY_THREADS": "4", "BULKHEAD_LIGHT_THREADS": "2"}
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    with socket.socket() as any_socket:
        fcntl.ioctl(any_socket, SIOCSIFFLAGS, struct.pack("16sH14x", b"lo", UP_AND_RUNNING))
    system("mount", "-t", "tmpfs", "witnesses", WITNESSES)


def main(description, names):
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=ROOT / "target/release", help="where the two binaries are")
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME", help=", ".join(names))
    parser.add_argument("--out", type=Path, help="where runs are made [default: a new temporary folder]")
    arguments = parser.parse_args()
    enter_namespaces()
    base = (arguments.out or Path(tempfile.mkdtemp(prefix="bulkhead-mishaps-"))).resolve()
    verdicts = set()
    for name in arguments.only:
        folder, start = base / name, time.monotonic()
        folder.mkdir(parents=True)
        verdict, said = try_mishap(name, folder, arguments.bin.resolve())
        print(f"{verdict:6} {name} ({MISHAPS[name].rule}, {time.monotonic() - start:.0f} s): {said}", flush=True)
        verdicts.add(verdict)
        if verdict == "ok":
            shutil.rmtree(folder)
    with suppress(OSError):
        base.rmdir()
    if base.exists():
        print(f"the folders of the runs that failed are in {base}")
    return 1 if "BROKEN" in verdicts else 3 if "SLOW" in verdicts else 0


if __name__ == "__main__":
    sys.exit(main(__doc__, list(MISHAPS)))
