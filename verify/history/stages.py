#!/usr/bin/env python3
"""Runs examples/best_and_final.bh, which has two stages, on real processes under faults, and checks each history.

history.py takes a round to be one window. Here the windows are numbered as if they were rounds, so that its rules
about sheets, heads and closes apply. The rules about results are this file's own. Exits with 1 if a promise is broken.
Late sheets are counted, and not judged.
"""
import argparse
import gc
import json
import random
import re
import shutil
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

import history
from budget import write_table
from faults import FAR, PATIENCE_S, ROOT, call

STAGES = 2
ROUNDS, AUCTIONS, CARRIERS, MOMENTS = 3, 2_000, 100, 100
SMALL_AUCTIONS, SMALL_CARRIERS = 100, 20
WINDOW_S = 10
WINDOW_MS = 600_000
# At this distance the first stage's results come after the second stage's rush should have begun.
VERY_FAR = "--rtt-ms 400 --mbit 1000"
# For each name: the faults, the options, and the windows whose close must move. Windows close 10 s apart.
SCHEDULES = {
    "late-results": ("lie:2 wipe:5@7+1 kill:5@result1+1", VERY_FAR, {1}),
    "far-false-outages": ("false-outage:1 false-outage:4", f"{FAR} --quic", set()),
    "blackout-in-a-second-stage": ("lie:6 blackout:all@8+4", "--workers 2", {1}),
    "wiped-between-stages": ("wipe:1@0.3+1 rollback:4@0.6+1 wipe:2.1@29.5+1", "--workers 3 --quic", set()),
}
SHARED_RULES = [
    history.saved_means_five_receipts,
    history.saved_is_never_lost,
    history.receipts_are_signed,
    history.heads_are_signed,
    history.every_sheet_is_settled,
    history.one_result,
    history.nothing_before_the_close,
    history.each_shard_has_its_close,
    history.a_told_close_is_true,
    history.no_quota_is_shared,
    history.nothing_crashes,
]


def write_workload(folder, seed, auction_count, carriers):
    """Every carrier bids in both stages of every auction. In about one auction in twenty, one raises its price."""
    rng = random.Random(seed)
    folder.mkdir(parents=True)
    workload = {"program": "best_and_final", "roles": {"carrier": carriers}, "rounds": ROUNDS, "window_ms": WINDOW_MS}
    (folder / "workload.json").write_text(json.dumps(workload))
    auctions = [["round", "auction"]]
    openings = [["round", "auction", "party", "slot", "version", "at_ms", "price"]]
    finals = [openings[0]]
    for round_ in range(ROUNDS):
        auctions += [[round_, auction] for auction in range(auction_count)]
        for carrier in range(carriers):
            moments = [int((WINDOW_MS - 1) * (1 - rng.random() ** 2)) for _ in range(MOMENTS)]
            for auction in range(auction_count):
                opening = rng.randrange(100_000, 200_000)
                final = opening + 1 if rng.random() < 0.05 / carriers else opening - rng.randrange(50_000)
                openings.append([round_, auction, f"carrier-{carrier}", 0, 1, rng.choice(moments), opening])
                finals.append([round_, auction, f"carrier-{carrier}", 0, 1, rng.choice(moments), final])
    for name, rows in ("auctions", auctions), ("openings", openings), ("finals", finals):
        write_table(folder / f"{name}.csv", rows)


class Run(history.Run):
    """A run in whose events `round` is the number of the window."""

    stages = STAGES

    def __init__(self, folder, conditions):
        self.folder = folder
        self.conditions = conditions
        self.events = defaultdict(list)
        for event in history.read_lines(folder / "history.jsonl"):
            if "stage" in event:
                event["round"] = event["round"] * STAGES + event["stage"]
            self.events[event["event"]].append(event)
        self.report = json.loads((folder / "report.json").read_text())
        self.close_us = {event["round"]: event["close_us"] for event in self.events["closes"]}
        self.shards = sorted(path for path in (folder / "record").iterdir() if path.is_dir())

    @staticmethod
    def round_of(shard):
        round_, stage = re.search(r"-r(\d+)-s(\d+)", shard.name).groups()
        return int(round_) * STAGES + int(stage)


def saved_prices(run):
    """By window and auction, each carrier's saved price."""
    prices = defaultdict(dict)
    for window, auction, _, party, _, _, fields in run.saved_bids:
        prices[window, auction][party] = dict(fields)["price"]
    return prices


def central(prices, window, auction):
    """The rule in the clear, as (outcome, public, guilty)."""
    openings = prices[window - window % STAGES, auction]
    if window % STAGES == 0:
        return "result", {"to_beat": min(openings.values(), default=None)}, None
    in_order = sorted(openings, key=history.oracle.number)
    finals = prices[window, auction]
    for carrier in in_order:
        if finals.get(carrier, 0) > openings[carrier]:
            return "abort", None, carrier
    offers = [(carrier, openings[carrier]) for carrier in in_order]
    offers += [(carrier, finals[carrier]) for carrier in in_order if carrier in finals]
    winner, price = min(offers, key=lambda offer: offer[1], default=(None, None))
    return "result", {"winner": winner, "price": price}, None


def results_are_central(run):
    """Whoever has a saved bid gets a result, and each is the rule's on the bids that the clients saw saved."""
    prices = saved_prices(run)
    owed = {(*key, party) for key, parties in prices.items() for party in parties}
    auctions = {event["auction"] for event in run.events["listed"]}
    expected = {(window, auction): central(prices, window, auction) for window in run.close_us for auction in auctions}
    for event in run.events["result"]:
        key = history.place(event)
        owed.discard((*key, event["party"]))
        got = event["outcome"], event.get("public"), event.get("guilty")
        if got != expected[key] or event.get("private"):
            yield f"{event['party']} has {got} for {key}, not {expected[key]}"
    yield from (f"no result for {each}" for each in owed)


def heads_form_a_chain(run):
    heads = {-1: history.NO_HEAD} | {event["round"]: event["head"] for event in run.events["published"]}
    if len(heads) != ROUNDS * STAGES + 1:
        yield f"only {len(heads) - 1} windows were published"
    for event in run.events["published"]:
        if event["previous"] != heads.get(event["round"] - 1) or len(set(event["signers"])) < history.QUORUM:
            yield f"{event['party']}'s head of window {event['round']} is out of the chain, or lacks signatures"


def moved_closes_are_kept(run):
    """No result is out before the close that bidders were told, and a second stage closes a least time after a
    first that has moved. A first stage is owed nothing by late results."""
    for window, news_us in run.first_news_us.items():
        if news_us < run.last_close_us(window):
            yield f"results of window {window} were out before the close that bidders were told"
        is_owed = window % STAGES and window - 1 in run.moved_us
        if is_owed and news_us < run.last_close_us(window - 1) + run.least_time_us:
            yield f"window {window} closed less than its least time after the one before"


def results_keep_coming(run):
    """A backlog adds up over the rounds, so each window's last result is timed from its close or the results before it."""
    last_us = defaultdict(int)
    for event in run.events["result"]:
        last_us[event["round"]] = max(last_us[event["round"]], event["at_us"])
    for window, result_us in last_us.items():
        wait_us = result_us - max(run.close_us[window], last_us.get(window - 1, 0))
        if wait_us > PATIENCE_S * history.SECOND_US:
            yield f"window {window} took {wait_us / history.SECOND_US:.0f} s"


def only_cheaters_are_named(run):
    named = set(map(history.oracle.number, run.report["named"]))
    yield from (f"operator {honest} is honest, and named" for honest in named - run.conditions.cheaters)
    yield from (f"operator {liar} lied, and is not named" for liar in run.conditions.must_name - named)


def breaches(name, folder):
    faults, _, must_move = SCHEDULES[name]
    conditions = history.Conditions(
        window_s=WINDOW_S,
        cheaters=frozenset(map(int, re.findall(r"(?:lie|false-outage):(\d)", faults))),
        must_name=frozenset(map(int, re.findall(r"lie:(\d)", faults))),
        must_move=frozenset(must_move),
    )
    run = Run(folder / "out", conditions)
    late = sum(1 for sheet in run.sheets.values() if sheet.refused)
    moved_s = {window: round(us / history.SECOND_US, 1) for window, us in sorted(run.moved_us.items())}
    print(f"{name}: {len(run.agreed)} sheets agreed and {late} late, closes moved by seconds: {moved_s}")
    own_rules = [results_are_central, heads_form_a_chain, moved_closes_are_kept, results_keep_coming, only_cheaters_are_named]
    for rule in SHARED_RULES + own_rules:
        if found := list(rule(run)):
            yield f"{rule.__name__}, {len(found)} times: {found[0]}"


def try_schedule(name, folder, binaries, is_small):
    """Returns what was broken."""
    faults, options, _ = SCHEDULES[name]
    workload, out, log = folder / "workload", folder / "out", folder / "log"
    size = (SMALL_AUCTIONS, SMALL_CARRIERS) if is_small else (AUCTIONS, CARRIERS)
    write_workload(workload, sum(name.encode()), *size)
    command = [binaries / "bulkhead-lab", "run", ROOT / "examples/best_and_final.bh", workload, "--out", out]
    # The player counts from the scheduled close, and only at that distance do the rounds pile up.
    patience_s = PATIENCE_S * ROUNDS if options == VERY_FAR else PATIENCE_S
    command += ["--window", WINDOW_S, "--patience", patience_s, *options.split()]
    code, said = call(command + [f"--fault={fault}" for fault in faults.split()], log)
    if code:
        return [f"the run failed: {said[-400:]}"]
    if len(re.findall(r"strikes .* at=", said)) != len(faults.split()):
        return ["not every fault struck"]
    code, said = call([binaries / "bulkhead", "audit", out], log)
    if code:
        return [f"the audit failed: {said[-400:]}"]
    return list(breaches(name, folder))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=ROOT / "target/release", help="where the two binaries are")
    parser.add_argument("--only", nargs="+", choices=SCHEDULES, default=SCHEDULES, metavar="NAME", help=", ".join(SCHEDULES))
    parser.add_argument("--out", type=Path, help="where runs are made and kept [default: a temporary folder]")
    # --small gains a quick run; by how much was not measured. It is off because the promises are made at full load.
    # Turn it on while working on this script (journal 88 describes the check).
    parser.add_argument("--small", action="store_true", help="2,000 bids a stage instead of 200,000")
    arguments = parser.parse_args()
    base = arguments.out or Path(tempfile.mkdtemp(prefix="bulkhead-stages-"))
    gc.disable()  # Millions of small objects and no cycles: collecting only takes time.
    is_broken = False
    for name in arguments.only:
        found = try_schedule(name, base / name, arguments.bin, arguments.small)
        print("BROKEN" if found else "ok    ", base / name, *found, sep="\n    " if found else " ", flush=True)
        if found:
            is_broken = True
        elif not arguments.out:
            shutil.rmtree(base / name)
    return 1 if is_broken else 0


if __name__ == "__main__":
    sys.exit(main())
