#!/usr/bin/env python3
"""Runs a fixed list of fault schedules on real processes, and holds each run against the promises.

Each is a full Tidewater load with equivocators, or Region's. It has planted winners, is played by `bulkhead-lab run`, and is
then checked by history.py and `bulkhead audit`. A run that fails keeps its folder. Exits as history.py does: with 1 if a promise
is broken, and with 3 if only one that depends on speed is.
"""
import argparse
import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import budget
from plant import flood, plant

CHECKS = Path(__file__).resolve().parent
ROOT = CHECKS.parents[1]
WINDOW_S = 15
PATIENCE_S = 120
COMEBACK_S = 5
SMALL = "--auctions 40 --bids 30 --carriers 8 --shippers 12 --sheets 40"
FAULT = re.compile(r"([a-z-]+):([\w,]+)(?:\.\d+)?(?:@(?:(-?[\d.]+)|result\d+)(?:\+([\d.]+))?)?")
CHEATS = {"lie", "omit", "two-faced", "silent", "false-outage", "overload", "false-extracts", "stingy"}
FAR = "--rtt-ms 60 --mbit 1000"
REGION = {"options": "--rtt-ms 60 --mbit 10000 --follow miles --workers 2", "window_s": 60, "real_pace": True, "region": True}
SPARE = "--workers 2 --spares 1"
FIRST_WORKERS = [f"{operator}.0" for operator in range(5)]


@dataclass
class Schedule:
    name: str
    rule: str
    rounds: int
    faults: str
    options: str = ""
    window_s: int | None = WINDOW_S
    # More than two are faulty at some time, so a bid in good time may miss the close.
    many_faulty: bool = False
    # The faults overlap, and while they all hold there is no quorum.
    outage: bool = False
    bids: int = 200
    flooded: bool = False
    # The last 30 s of a window of 60 s are played at their real pace, and not ten times as fast.
    real_pace: bool = False
    # The rounds whose rush the faults surely break, as in 0,1.
    must_move: str = ""
    # The rounds that must go on with an earlier round's stock of products.
    must_inherit: str = ""
    # A path that some node must have logged, or the faults have missed their aim.
    must_log: str = ""
    # The load is Region's: 10,000 parties, 5,000 auctions and a million bids a round.
    region: bool = False

    def parsed(self):
        """Each fault as (kind, operator, start, end), with times in seconds from the first close or None."""
        for kind, operator, start, duration in (FAULT.fullmatch(fault).groups() for fault in self.faults.split()):
            duration = duration or (COMEBACK_S if kind in ("wipe", "rollback") else None)
            yield kind, operator, start and float(start), start and duration and float(start) + float(duration)


def each(kind, operators, when):
    return " ".join(f"{kind}:{operator}{when}" for operator in operators)


def one_shard_each(kind, when):
    """Operators 0 to 4 each lose the worker of another shard. Every shard keeps six, and only two operators are whole."""
    return each(kind, [f"{n}.{n}" for n in range(5)], when)


# Half of a round's sheets are due in its last 0.75 s, and clearing takes the first few tenths after its close.
SCHEDULES = [
    Schedule("healthy", "lane", 1, ""),
    Schedule("two-dead", "lane", 2, "kill:0 kill:4"),
    Schedule("two-liars", "lane", 2, "lie:1 lie:5"),
    Schedule("two-slow", "lane", 1, "slow:2 slow:3"),
    Schedule("omit-and-two-faced", "lane", 2, "omit:0 two-faced:6"),
    Schedule("killed-in-the-rush", "lane", 2, "kill:1@-0.5+3 kill:2@-0.2+4"),
    Schedule("killed-in-clearing", "capacity", 2, "kill:3@0.1+2 kill:6@0.3+2"),
    Schedule("paused-over-the-close", "market", 2, "pause:0@-0.6+4 pause:5@0.2+3"),
    Schedule("leaders", "lane", 3, "kill:leader@-0.1+3 pause:leader@0.05+3 isolate:leader@14.9+3 wipe:leader@29.9"),
    Schedule("wiped-in-the-rush", "tender", 2, "wipe:2@-0.4+1 omit:4"),
    Schedule("wiped-in-clearing", "market", 2, "wipe:1@0.1+1 rollback:6@0.3+1"),
    Schedule("rollback-and-liar", "capacity", 2, "lie:0 rollback:3@-3+1 rollback:5@14.5+1"),
    Schedule("rolling-wipes", "lane", 4, " ".join(f"wipe:{n}@{8 * n - 8.5}+1" for n in range(7))),
    Schedule("single-workers", "lane", 2, "kill:3.1@-0.5 wipe:5.0@-4+1 pause:5.2@14.6+3", "--workers 3"),
    Schedule("workers-in-clearing", "capacity", 2, "rollback:1.2@0.1+1 isolate:4.0@-0.3+4", "--workers 3"),
    Schedule("cold-and-two-faced", "lane", 1, "two-faced:1 kill:2@-1", "--cold"),
    Schedule("far-apart", "lane", 2, "lie:3 isolate:6@-0.5+5", "--rtt-ms 60 --mbit 1000"),
    # Its rush lasts 3 s, so most of that is held to `timely`.
    Schedule("long-rush", "lane", 1, "kill:leader@-2.5 wipe:1@-1.8+1", window_s=60),
    Schedule("full-speed", "tender", 2, "omit:1 wipe:2@0.1+1", window_s=None),
    Schedule("burst", "lane", 1, "lie:4 wipe:2@0.2+1", window_s=None, bids=1_000),
    Schedule("flooded", "market", 1, "omit:3 kill:5@0.5+2", window_s=None, flooded=True),
    Schedule("three-cut-off", "lane", 2, each("isolate", (0, 3, 5), "@-2+7"), many_faulty=True, outage=True),
    Schedule("three-paused", "tender", 2, each("pause", (1, 2, 6), "@-0.4+5"), many_faulty=True, outage=True),
    Schedule("all-killed-in-the-rush", "lane", 2, each("kill", range(7), "@-0.4+3"), many_faulty=True, outage=True),
    Schedule("all-killed-in-clearing", "capacity", 2, each("kill", range(7), "@0.2+2"), many_faulty=True, outage=True),
    Schedule("dark-in-the-rush", "lane", 1, each("kill", range(7), "@-20+15"), window_s=60, many_faulty=True, outage=True,
             must_move="0"),
    Schedule("all-killed-early", "market", 2, each("kill", range(7), "@-10+1"), many_faulty=True, outage=True),
    Schedule("power-cut-and-wipe", "lane", 2, each("kill", range(6), "@-0.4+2") + " wipe:6@-0.4+2", many_faulty=True),
    Schedule("restart-with-two-dead", "lane", 2, "kill:0 kill:1 kill:2@-0.4+1", many_faulty=True),
    Schedule("two-partitioned", "lane", 2, "partition:2,5@-4+8"),
    Schedule("false-outages", "lane", 2, "false-outage:1 false-outage:4"),
    Schedule("stalled-and-liar", "lane", 2, "stall:leader@0 lie:6@0.1"),
    Schedule("partitioned", "lane", 2, "partition:0,1,2@-5+10", many_faulty=True, outage=True, must_move="0"),
    Schedule("paused-for-three-rounds", "tender", 4, "pause:1,3,4@-5+38", many_faulty=True, outage=True, must_move="0"),
    Schedule("blackout-in-the-rush", "lane", 2, "blackout:all@-3+5", many_faulty=True, outage=True, must_move="0"),
    Schedule("blackout-in-clearing", "capacity", 1, "blackout:all@0.7+3", many_faulty=True, outage=True),
    Schedule("state-and-wipes", "budget", 4, "lie:0 wipe:2@0.1+1 wipe:2.1@14+1 rollback:2@30.1+1", "--workers 3"),
    Schedule("state-and-blackout", "budget", 4, "blackout:all@15.2+3", "--workers 2", many_faulty=True, outage=True),
    Schedule("shards-partitioned", "lane", 3, "partition:0,1,2@-5+14", "--workers 3", many_faulty=True, outage=True,
             must_move="0"),
    # Only one of the three shards has an outage.
    Schedule("one-shard-paused", "lane", 2, each("pause", (0.1, 2.1, 4.1), "@-3+5"), "--workers 3", many_faulty=True),
    # Each replaced folder is started twice. In the last round, nothing goes without both successors.
    Schedule("replaced-reboot", "lane", 4, "wipe:2@-13+1 wipe:5.0@-13+1 revive:2@-4+7 revive:5.0@-4+7 "
             "revive:2@11+7 revive:5.0@11+7 kill:0@33 kill:1@33"),
    # A result reaches its bidder before it is on any disk. First one shard's workers die in that moment, then all.
    Schedule("killed-after-results", "budget", 4,
             each("kill", [f"{n}.1" for n in range(7)], "@result1+1") + " kill:all@result2+1", "--workers 2", many_faulty=True),
    # That is also when workers store the record and the carry, which other shards then fetch.
    Schedule("wiped-while-storing", "budget", 4,
             "wipe:1@result0+1 rollback:4@result0+1 wipe:2.1@result2+1 rollback:5.0@result2+1", "--workers 3"),
    Schedule("blackout-while-storing", "budget", 4, "lie:3 blackout:all@result1+2", "--workers 2", many_faulty=True),
    # At 60 ms the compiler uses wide gates and folded openings. The computation starts 0.2 s after the close on a
    # quiet machine and 2 s on a busy one, and lasts for seconds, so the faults are staggered. `lane` can be done a second
    # after its close, so a fault that comes later than that needs another round.
    Schedule("far-kills", "lane", 3, "kill:1@0.6+2 kill:4@2+2 kill:1@16.1+1 kill:4@18+1 kill:1@30.4+1 kill:4@30.7+1", FAR),
    Schedule("far-liar-and-wipes", "lane", 3, "lie:2 wipe:5@0.8+1 wipe:5@17+1", FAR),
    Schedule("far-liars-midway", "capacity", 1, "lie:0@0.8 lie:6@2.5", FAR),
    Schedule("far-cold-and-two-faced", "market", 1, "two-faced:3 rollback:1@3+1", f"{FAR} --cold"),
    # Pools are lost just before the seals, so the operators differ in what they have prepared.
    Schedule("far-pools-lost", "lane", 3, "wipe:1@-2+0.5 kill:2@-1.5+0.5 kill:1@12+0.5 kill:2@16+0.5", FAR),
    Schedule("far-stalled-twice", "lane", 2, "stall:leader@0 stall:leader@0", FAR),
    Schedule("far-all-killed", "lane", 2, "lie:3 kill:all@1.2+2", FAR, many_faulty=True, outage=True),
    Schedule("far-blackout", "lane", 2, "blackout:all@1.2+3", FAR, many_faulty=True, outage=True),
    Schedule("far-partitioned", "lane", 2, "partition:1,4,6@-5+10", FAR, many_faulty=True, outage=True, must_move="0"),
    Schedule("far-split-midway", "capacity", 1, "lie:2 partition:0,2,5@2.5+4", FAR, many_faulty=True, outage=True),
    Schedule("far-long-rush", "lane", 1, "lie:5 kill:leader@0", FAR, window_s=60),
    Schedule("far-real-pace", "lane", 1, "lie:5 kill:leader@0", FAR, window_s=60, real_pace=True),
    Schedule("far-state", "budget", 4, "lie:4 wipe:6@0.8+1 kill:6@16.5+1 wipe:6@31+1", f"{FAR} --workers 2"),
    Schedule("far-stock", "lane", 6, "lie:6 kill:1@result0+1 kill:2@15.8+1 wipe:3@result2+1 kill:all@result3+1 rollback:4@60.8+1",
             FAR, many_faulty=True, must_inherit="1,2,3,5"),
    # Thirteen rounds see every kind of flood. With two flooding, each of the other five is needed.
    Schedule("far-overload", "lane", 13, "overload:2 overload:5", FAR),
    # The last successor is back only after the third close, and needs a fourth round in which to give receipts.
    Schedule("far-two-faced-and-replaced", "lane", 4, "two-faced:4 wipe:2@-13+1 revive:2@-1+4 wipe:2.0@15.4+1 revive:2.0@29+4", FAR),
    Schedule("far-false-outages-and-pause", "lane", 2, "false-outage:1 false-outage:4 pause:0.1@-4+6", f"{FAR} --workers 2",
             many_faulty=True),
    # A round takes longer to clear than its window, so closes move for the backlog, however few are faulty.
    Schedule("far-backlog", "capacity", 7, "lie:1 kill:4@9+1 wipe:4@result3+1", FAR, window_s=4, bids=40,
             many_faulty=True, must_move="6"),
    # Between machines links are on QUIC, where a process that dies leaves its peers' packets unanswered.
    Schedule("quic-kills", "lane", 3, "lie:3 kill:1@-0.5+2 kill:1@15.4+1 wipe:1@30.2+1", "--quic"),
    Schedule("quic-pauses", "capacity", 2, "pause:0@-0.6+12 isolate:5@0.2+3", "--quic --workers 2"),
    Schedule("quic-all-killed", "budget", 3, "kill:all@-0.4+3", "--quic", many_faulty=True, outage=True),
    Schedule("quic-far-rush", "lane", 2, "lie:5 kill:leader@0+3", f"{FAR} --quic", window_s=60),
    Schedule("quic-far-real-pace", "lane", 1, "lie:5 wipe:2@-3+1", f"{FAR} --quic", window_s=60, real_pace=True),
    Schedule("quic-far-stock", "lane", 4, "two-faced:6 kill:2@0.6+1 wipe:3@result1+1 kill:all@result2+1", f"{FAR} --quic",
             many_faulty=True),
    Schedule("quic-far-storing", "budget", 4, "lie:0 wipe:3@result0+1 kill:all@result1+1 rollback:5@result2+1",
             f"{FAR} --quic --workers 2", many_faulty=True),
    # The first shows how long the wait is without a fault. No shard has more than one, so no close may move.
    Schedule("five-shards", "lane", 2, "", f"{FAR} --workers 5"),
    Schedule("five-shards-killed", "lane", 2, one_shard_each("kill", "@0"), f"{FAR} --workers 5"),
    Schedule("five-shards-paused", "lane", 2, one_shard_each("pause", "@0+12"), f"{FAR} --workers 5"),
    Schedule("five-shards-wiped", "lane", 2, "lie:6 " + one_shard_each("wipe", "@-0.3+4"), f"{FAR} --workers 5"),
    # Shard 0 clears the whole group, and the others only take sheets.
    Schedule("fleet-wipes", "fleet", 3, "lie:4 wipe:1.0@0.1+1 wipe:1.2@14.6+1 rollback:1@30+1", "--workers 3"),
    Schedule("fleet-cut-off", "fleet", 2, "isolate:2.1@-0.5+6 pause:5.0@0.1+4 kill:all@15.2+2", f"{FAR} --workers 2", many_faulty=True),
    # Postings are sent as a round opens, which is just after the close before it, and listed just after its own.
    Schedule("posted-kills", "lane", 4, "omit:3 kill:leader@0+2 wipe:5@15.1+1 rollback:5@30.1+1", "--posted --workers 2"),
    Schedule("posted-blackouts", "lane", 4, "two-faced:2 blackout:all@0.3+2 partition:0,1,4@19+4", f"{FAR} --posted --workers 2",
             many_faulty=True),
    # Two cheaters keep no sheet and every honest worker is lost, so a saved sheet is only in the spares' mirrors.
    Schedule("only-mirrors-left", "lane", 2, "omit:5 omit:6 " + each("kill", FIRST_WORKERS, "@-0.4"), "--workers 1 --spares 1",
             many_faulty=True, must_log="mirror-inherited"),
    # They wake in the moved window, with sheets in their sockets, after their spares have taken over.
    Schedule("all-owners-wake", "budget", 3, "omit:5 two-faced:6 " + each("pause", FIRST_WORKERS, "@-0.4+8"),
             f"{FAR} --quic --workers 1 --spares 1", many_faulty=True, must_log="mirror-inherited"),
    # The owners go on without their spares, and die. No spare may take its old mirror for whole.
    Schedule("all-mirrors-stale", "lane", 2, "omit:5 omit:6 " + each("pause", [f"{n}.1" for n in range(5)], "@-5+4.9") + " "
             + each("kill", FIRST_WORKERS, "@-0.2+12"), "--workers 1 --spares 1", many_faulty=True, must_log="mirror-dropped"),
    Schedule("spare-takes-over", "lane", 3, "omit:5 omit:6 kill:0.0@-0.4 wipe:1.1@-0.2+9 kill:2.0@0.1+9", SPARE, many_faulty=True),
    # The owner wakes after its spare has taken over. Another spare sleeps through the rush, and then loses its owner.
    Schedule("spare-and-sleepers", "lane", 3, "omit:5 lie:6 pause:0.0@-0.5+9 pause:1.2@-1.5+1.7 kill:1.0@0.1+9 isolate:2.1@-0.3+9",
             SPARE, many_faulty=True),
    Schedule("spare-dies-too", "budget", 3, "omit:5 two-faced:6 kill:0.0@-0.4+5 kill:0.2@-0.4+1 kill:1.1@-0.3+10 kill:1.2@3.2+1 "
             "kill:2.2@-0.6+1", SPARE, many_faulty=True),
    # The third round is the first with other shards.
    Schedule("resharded-postings", "lane", 5, "omit:5 stingy:6 kill:1.1@14.8+2 kill:all@result3+1",
             "--posted --workers 3 --shards 1 --reshard 3,2,1,3", many_faulty=True),
    Schedule("resharded-state", "budget", 6, "lie:6 wipe:1@result1+1 kill:all@result2+1 rollback:1@result3+1 wipe:1.2@result4+1",
             "--workers 3 --shards 1 --reshard 3,2,1,3", many_faulty=True),
    Schedule("resharded-fleet", "fleet", 4, "omit:5 lie:6 kill:0.0@14.7 pause:1,2,3@result2+4",
             "--workers 3 --spares 1 --shards 1 --reshard 3,2", many_faulty=True),
    # Two shards end with the second round. Their workers die before they have stored it, and the third round needs their state.
    Schedule("ended-shards-lost", "budget", 4, "lie:6 " + each("kill", [f"{n}.{w}" for n in range(5) for w in (1, 2)], "@result1+18")
             + " wipe:5@result1+1 blackout:all@result2+2", f"{FAR} --workers 3 --reshard 1,2", many_faulty=True),
    # Only four honest operators are whole, so bidders must turn to proofs, and some through a sibling.
    Schedule("extracts-and-dead-homes", "lane", 3, "false-extracts:5 false-extracts:6 kill:0.0@0.05+8 pause:1.1@0.1+5 kill:2.2@result1+4",
             "--workers 3", many_faulty=True),
    Schedule("region-two-cheaters", "lane", 1, "lie:0 two-faced:4", **REGION),
    Schedule("region-lost-disks", "lane", 1, "omit:2 rollback:5@-25+1 pause:5@-12+4 wipe:5@-2+1 kill:5.1@0.8+2", **REGION),
    Schedule("region-cut-off", "lane", 1, "lie:3 omit:6 isolate:1@-28+5 kill:all@-18+2 partition:0,1,2@-3+6", **REGION,
             many_faulty=True),
]
# What `--best` plays: each mechanism under its worst faults, in a few minutes with `--small --jobs 3`.
BEST = """full-speed all-killed-in-the-rush leaders rolling-wipes single-workers shards-partitioned state-and-wipes
killed-after-results far-blackout quic-far-storing five-shards five-shards-killed five-shards-paused five-shards-wiped
fleet-wipes fleet-cut-off posted-kills posted-blackouts only-mirrors-left resharded-state""".split()


def call(command, log):
    """Runs a command to its end, adds its output to the log, and returns its exit code and that output."""
    words = [str(word) for word in command]
    done = subprocess.run(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
    with open(log, "a") as file:
        print("$", *words, f"\n{done.stdout}", file=file)
    return done.returncode, done.stdout.strip()


def write_workload(schedule, folder, small):
    seed = sum(schedule.name.encode())
    rule = "tender" if schedule.rule == "budget" else schedule.rule
    options = f"--rule {rule} --rounds {schedule.rounds} --equivocate 0.0005 --seed {seed} "
    options += SMALL if small else f"--bids {schedule.bids}"
    generator = "generate.py"
    if schedule.region:
        generator, options = "nation.py", f"--scale {0.002 if small else 0.1} --rounds {schedule.rounds} --seed {seed}"
    subprocess.run([sys.executable, ROOT / "verify/oracle" / generator, folder, *options.split()], check=True)
    if schedule.real_pace:
        subprocess.run([sys.executable, ROOT / "verify/oracle/realtime.py", folder], check=True)
    moments = [moment for _, _, *times in schedule.parsed() for moment in times if moment is not None]
    plant(folder, schedule.window_s or WINDOW_S, moments, seed)
    if schedule.flooded:
        flood(folder, seed)
    if schedule.rule == "budget":
        budget.convert(folder, seed)


def revivals(said):
    """From the lab's output, each time that a replaced folder ran, as NODE@A..B."""
    spans = []
    for found in re.finditer(r"revived node=(operator-(\d)/\S+) at=(\d+)", said):
        node, operator, start_us = found.groups()
        end = re.search(rf"ends fault=Revive target=\w+\(OperatorId\({operator}\).* at=(\d+)", said[found.end():])
        spans.append(f"{node}@{start_us}..{end[1]}")
    return spans


def conditions(schedule, struck_us, out):
    """What history.py is told of the run."""
    faults = list(schedule.parsed())
    options = ["--many-faulty"] * schedule.many_faulty
    options += ["--posted"] * ("--posted" in schedule.options)
    cheaters = [operator for kind, operator, _, _ in faults if kind in CHEATS]
    if cheaters:
        options += ["--cheaters", ",".join(cheaters)]
    # One that begins to lie after the close may find nobody who still needs its shares.
    liars = [operator for kind, operator, start, _ in faults if kind == "lie" and start is None]
    if liars:
        options += ["--must-name", ",".join(liars)]
    if schedule.must_move:
        options += ["--must-move", schedule.must_move]
    if schedule.must_inherit:
        options += ["--must-inherit", schedule.must_inherit]
    kinds = {kind for kind, *_ in faults}
    if schedule.outage and "partition" in kinds:
        options.append("--partitioned")
    if schedule.outage and "blackout" in kinds:
        options.append("--silent")
    if schedule.outage:
        with open(out / "history.jsonl") as history:
            close_us = next(int(found[1]) for line in history if (found := re.search(r'"close_us":(\d+)', line)))
        # A fault is logged as it is dealt, and needs a moment to take hold. None ends before its time.
        end_us = close_us + int(1e6 * min(end for *_, end in faults if end is not None))
        options += ["--outage", f"{max(struck_us) + 300_000}..{end_us}"]
    return options


def logged(out, pattern):
    """The time of each line of the nodes' logs that has the pattern, in Unix microseconds, and the pattern's groups."""
    for log in out.glob("disks/*/*.log"):
        for found in re.finditer(rf"^(\S+)Z .*{pattern}", log.read_text(), re.MULTILINE):
            yield datetime.fromisoformat(f"{found[1]}+00:00").timestamp() * 1e6, found.groups()[1:]


def unsent_floods(schedule, out):
    """The floods that a cheater was to send and has not. Each round has another kind."""
    for operator in re.findall(r"overload:(\d)", schedule.faults):
        said = "".join(log.read_text() for log in out.glob(f"disks/operator-{operator}/*.log"))
        for link in ("entries", "log", "control", "notes", "mpc"):
            sent = set(map(int, re.findall(rf"flooded: {link} with kind (\d+)", said)))
            if len(sent) < schedule.rounds:
                yield f"operator {operator} flooded {link} only with the kinds {sorted(sent)}"


def count_midway(struck_us, out):
    """How many faults struck between a round's scheduled close and its publication."""
    started_us = {}
    published_us = {}
    with open(out / "history.jsonl") as history:
        for event in [json.loads(line) for line in history if '"close_us"' in line]:
            started_us[str(event["round"])] = event["close_us"]
    for at_us, (round_,) in sorted(logged(out, r"published window=d0-r(\d+)")):
        published_us.setdefault(round_, at_us)
    spans = [(start_us, published_us.get(round_, start_us)) for round_, start_us in started_us.items()]
    return sum(any(start_us < at_us < end_us for start_us, end_us in spans) for at_us in struck_us)


def try_schedule(schedule, folder, arguments):
    """Returns `ok`, `SLOW` or `BROKEN`, and what there is to say."""
    workload, out, log = folder / "workload", folder / "out", folder / "log"
    write_workload(schedule, workload, arguments.small)
    window = ["--window", schedule.window_s] if schedule.window_s else []
    faults = [f"--fault={fault}" for fault in schedule.faults.split()]
    run = [arguments.bin / "bulkhead-lab", "run", ROOT / f"examples/{schedule.rule}.bh", workload, "--out", out]
    code, said = call([*run, *window, *faults, *schedule.options.split(), "--patience", PATIENCE_S], log)
    if code:
        return "BROKEN", f"the run failed: {said[-400:]}"
    struck_us = [int(at) for at in re.findall(r"strikes .* at=(\d+)", said)]
    # A stall lies in wait for a leader, who logs it.
    struck = len(struck_us) + len(list(logged(out, "cheated: stalled the view")))
    if struck != len(faults):
        return "BROKEN", f"only {struck} of {len(faults)} faults struck"
    reached = len(list(logged(out, schedule.must_log))) if schedule.must_log else None
    if reached == 0:
        return "BROKEN", f"no node logged {schedule.must_log}"
    revived = [f"--revived={span}" for span in revivals(said)]
    # systemd starts a node again after any other exit.
    if other_end := re.search(r"\S+ ended \((?!exit status: 3\)).*", said):
        return "BROKEN", other_end[0]
    audit_code, audit_said = call([arguments.bin / "bulkhead", "audit", out], log)
    history = [sys.executable, CHECKS / "history.py", out, "--workload", workload, *window]
    history += ["--crowded"] * arguments.crowded
    code, said = call(history + revived + conditions(schedule, struck_us, out), log)
    longest_ms = json.loads((out / "report.json").read_text())["close_to_result_ms"]["max"]
    said += f", longest wait {longest_ms / 1_000:.2f} s"
    if reached:
        said += f", {schedule.must_log} {reached} times"
    if FAR in schedule.options:
        said += f", {count_midway(struck_us, out)} faults between a close and its results"
    if audit_code:
        return "BROKEN", f"the audit failed: {audit_said[-400:]}\n{said}"
    if unsent := list(unsent_floods(schedule, out)):
        return "BROKEN", "\n".join([*unsent, said])
    return {0: "ok", 3: "SLOW"}.get(code, "BROKEN"), said


def main():
    names = [schedule.name for schedule in SCHEDULES]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=ROOT / "target/release", help="where the two binaries are")
    parser.add_argument("--only", nargs="+", choices=names, default=names, metavar="NAME", help=", ".join(names))
    parser.add_argument("--best", action="store_const", const=BEST, dest="only", help="only the most telling schedules")
    parser.add_argument("--jobs", type=int, default=1, help="runs at a time; each wants some 16 cores in its rush")
    parser.add_argument("--out", type=Path, help="where runs are made [default: a new temporary folder]")
    # --small gains a run that fits CI. It is off because the promises are made at full load. Turn it on for a quick
    # check. --crowded keeps a busy machine from failing a run, and is off because it judges less. Turn it on where the
    # cores are shared, as in CI. Neither gain was measured (journal 88 describes the check).
    parser.add_argument("--small", action="store_true", help="1,200 bids a round instead of 400,000")
    parser.add_argument("--crowded", action="store_true", help="the machine is shared: judge less of what depends on speed")
    arguments = parser.parse_args()
    base = arguments.out or Path(tempfile.mkdtemp(prefix="bulkhead-faults-"))

    def report(schedule):
        folder, start = base / schedule.name, time.monotonic()
        folder.mkdir(parents=True)
        verdict, said = try_schedule(schedule, folder, arguments)
        print(f"{verdict:6} {schedule.name} ({schedule.rule}, {time.monotonic() - start:.0f} s): {said}", flush=True)
        if verdict == "ok":
            shutil.rmtree(folder)
        return verdict

    with ThreadPoolExecutor(arguments.jobs) as pool:
        verdicts = list(pool.map(report, [schedule for schedule in SCHEDULES if schedule.name in arguments.only]))
    slow, broken = verdicts.count("SLOW"), verdicts.count("BROKEN")
    print(f"{verdicts.count('ok')} kept every promise, {slow} broke only one of speed, {broken} broke another")
    if slow or broken:
        print(f"their folders are in {base}")
    elif not arguments.out:
        base.rmdir()
    return 1 if broken else 3 if slow else 0


if __name__ == "__main__":
    sys.exit(main())
