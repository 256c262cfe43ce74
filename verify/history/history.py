#!/usr/bin/env python3
"""Holds the folder of a `bulkhead run` against the promises of verify/promises.md.

It was written from the documents and not from the code. It believes nothing that the run says of itself: what was
saved is worked out again from the receipts, and the right results come from verify/oracle/oracle.py or budget.py.
It verifies the signatures of every head and of a sample of the receipts. The rest are left to `bulkhead audit`.

Exits with 1 if a promise is broken, and with 3 if only some of `SPEED_RULES` are, which a slow machine can break
by itself.
"""
import argparse
import csv
import gc
import json
import os
import re
import subprocess
import sys
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property
from pathlib import Path

import budget
import series
import signatures

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "oracle"))
import oracle  # noqa: E402

OPERATORS, QUORUM, SOME_HONEST = 7, 5, 3
SECOND_US = 1_000_000
NAME_DIGITS = 16
NO_HEAD = "0" * NAME_DIGITS
LEAST_TIME_MAX_S = 15
TAIL_US = 3 * SECOND_US
# At its real pace a round has 2% of its sheets in its last second. A window of 15 s has half of them there, and
# `timely` must not excuse them all. In a very small round, a few are always excused.
LATE_SHARE_MAX = 0.1
LATE_ALWAYS_EXCUSED = 5
# How much more than a least time ahead a close may be moved.
MOVE_SLACK_US = 10 * SECOND_US
QUOTA_REASONS = {"OverBidQuota", "OverSheetQuota", "BeyondSlots", "AdmittedFrom", "NothingToLend"}
PROMPT_US = 3 * SECOND_US
# Plain Python takes about 6 ms for a receipt, and a full round has over 100,000.
SHEETS_VERIFIED = 500
SPEED_RULES = {"timely", "sent_in_time_counts", "prompt_after_a_power_cut", "the_stock_outlives_restarts"}


@dataclass
class Conditions:
    """What was done to the run. Only its author knows this, so none of it is read from the folder."""

    workload: Path | None = None
    window_s: float | None = None
    cheaters: frozenset = frozenset()
    must_name: frozenset = frozenset()
    many_faulty: bool = False
    # The machine is shared, so bids in good time are not judged where too many were faulty and no close moved.
    crowded: bool = False
    outage_us: tuple | None = None
    # The outage is between operators only, so bidders still reach all of them.
    partitioned: bool = False
    # The outage is a power cut that closed no connection.
    silent: bool = False
    # The rounds whose rush an outage surely broke.
    must_move: frozenset = frozenset()
    # When a replaced folder ran in its successor's place, as (node, from, until). A node is like operator-2/control.
    revived_us: tuple = ()
    # The rounds by which five operators must be drawing on an earlier round's prepared products.
    must_inherit: frozenset = frozenset()
    # Cheaters had an honest operator's fast clock to help them, so a round may close this much before its time.
    early_s: float = 0
    # The parties posted the workload's auctions, so its round k ran as round k + 1, under other numbers.
    posted: bool = False
    # The keys that changed, as the items of `signatures.Roster.new_keys`.
    new_keys: tuple = ()


@dataclass
class Sheet:
    """One sheet's story, as its sender saw it."""

    sent: dict | None = None
    due_us: list = field(default_factory=list)
    receipts: list = field(default_factory=list)
    refusals: list = field(default_factory=list)
    saved: dict | None = None
    refused: dict | None = None


def read_lines(path):
    with open(path) as file:
        return [json.loads(line) | {"line": number} for number, line in enumerate(file)]


def read_program(folder):
    return json.loads((folder / "workload.json").read_text())["program"]


def read_bids(folder):
    """A workload's rows, as {bid: [at_ms]}. A bid is (round, auction, input, party, slot, version, fields)."""
    bids = defaultdict(list)
    program = read_program(folder)
    names = budget.INPUTS if program == "budget" else oracle.RULES[program][1]
    if program == "fleet":
        names = [*names, "trucks"]
    for name in names:
        with open(folder / f"{name}.csv", newline="") as file:
            rows = csv.reader(file)
            columns = next(rows)[6:]
            for round_, auction, party, slot, version, at_ms, *cells in rows:
                fields = tuple(sorted(zip(columns, map(int, cells)))) if any(cells) else None
                bids[int(round_), int(auction), name, party, int(slot), int(version), fields].append(int(at_ms))
    return dict(bids)


def read_auctions(folder):
    with open(folder / "auctions.csv", newline="") as file:
        return {(int(row.pop("round")), int(row.pop("auction"))): row for row in csv.DictReader(file)}


def place(event):
    return event["round"], event["auction"]


class Run:
    """A run's folder, read and indexed. The rules that it knows have one stage, so a round is a window."""

    stages = 1

    def __init__(self, folder, conditions):
        self.folder, self.conditions = folder, conditions
        self.has_state = read_program(folder / "agreed") == "budget"
        # The oracle is a quarter of the work, so it runs meanwhile.
        script = budget.__file__ if self.has_state else oracle.__file__
        lots = [] if self.has_state else ["--lots", folder / "results.jsonl"]
        self.oracle = subprocess.Popen([sys.executable, script, folder / "agreed", *lots], stdout=subprocess.PIPE)
        self.events = defaultdict(list)
        for event in read_lines(folder / "history.jsonl"):
            self.events[event["event"]].append(event)
        self.report = json.loads((folder / "report.json").read_text())
        self.close_us = {event["round"]: event["close_us"] for event in self.events["closes"]}
        self.listed = {place(event): event["parameters"] for event in self.events["listed"]}
        self.shards = sorted(path for path in (folder / "record").iterdir() if path.is_dir())

    @staticmethod
    def round_of(shard):
        return int(shard.name.split("-")[1].removeprefix("r"))

    @cached_property
    def sheets(self):
        sheets = defaultdict(Sheet)
        for kind in "sent", "saved", "refused":
            for event in reversed(self.events[kind]):
                setattr(sheets[event["sheet"]], kind, event)
        for event in self.events["placed"]:
            sheets[event["sheet"]].due_us.append(event["due_us"])
        for event in self.events["receipt"]:
            for name in event["sheets"] if event["valid"] else ():
                sheets[name].receipts.append(event)
        for event in self.events["refusal"]:
            for name in event["sheets"]:
                sheets[name].refusals.append(event)
        return dict(sheets)

    @cached_property
    def bids(self):
        """The bids on each sheet that was sent, in the form of `read_bids`."""

        def bid(sent, row):
            if row.get("withdrawn"):
                fields = None
            elif isinstance(row["value"], dict):
                fields = tuple(sorted(row["value"].items()))
            else:
                fields = (("value", row["value"]),)
            return sent["round"], row["auction"], row["input"], sent["party"], row["slot"], row["version"], fields

        return {sent["sheet"]: [bid(sent, row) for row in sent["bids"]] for sent in self.events["sent"]}

    @cached_property
    def saved_bids(self):
        """For each saved bid, the sheets that it is on. A floor or a plan withdraws whole sheets."""
        lines = {
            line["sheet"][:NAME_DIGITS]: line for shard in self.shards for line in read_lines(shard / "sheets.jsonl")
        }
        replaced = series.replaced((sent, lines[sent["sheet"]]) for sent in self.events["sent"] if sent["sheet"] in lines)
        saved = defaultdict(set)
        for name, bids in self.bids.items():
            for bid in bids if self.sheets[name].saved and name not in replaced else ():
                saved[bid].add(name)
        return dict(saved)

    @cached_property
    def agreed(self):
        """The round of each sheet in the public record's agreed sets."""
        return {
            line["sheet"][:NAME_DIGITS]: self.round_of(shard)
            for shard in self.shards
            for line in read_lines(shard / "sheets.jsonl")
        }

    @cached_property
    def roster(self):
        roster = signatures.Roster(json.loads((self.folder / "record/record.json").read_text())["genesis"]["statement"])
        roster.new_keys.update(self.conditions.new_keys)
        return roster

    @cached_property
    def expected(self):
        """The oracle's results for agreed/, which the rule `agreed_is_saved` ties to the history."""
        lines = self.oracle.communicate()[0].splitlines()
        if self.oracle.returncode:
            sys.exit("the oracle failed")
        return {place(line): line for line in map(json.loads, lines)}

    @cached_property
    def equivocators(self):
        """By auction, who saved two different bids under one version."""
        guilty = defaultdict(set)
        for (round_, auction, _, party, *_), count in Counter(bid[:-1] for bid in self.saved_bids).items():
            if count > 1:
                guilty[round_, auction].add(party)
        return guilty

    @cached_property
    def first_news_us(self):
        """By round, when any client first heard any of its results."""
        first = {}
        for event in self.events["excerpt"] + self.events["published"] + self.events["result"]:
            first[event["round"]] = min(event["at_us"], first.get(event["round"], event["at_us"]))
        return first

    @cached_property
    def moved_us(self):
        """By round, how far after the scheduled close any client was told that it closes, before its results."""
        moved = {}
        for event in self.events["moved"]:
            round_ = event["round"]
            if round_ in self.close_us and event["at_us"] <= self.first_news_us.get(round_, event["at_us"]):
                moved[round_] = max(event["moved_to_us"] - self.close_us[round_], moved.get(round_, 0))
        return moved

    @cached_property
    def told_close_us(self):
        """By round, the latest close that any client was told of before the round's results."""
        told = {}
        for event in self.events["moved"]:
            round_ = event["round"]
            if round_ in self.close_us and event["at_us"] <= self.first_news_us.get(round_, event["at_us"]):
                told[round_] = max(event["moved_to_us"], told.get(round_, 0))
        return told

    @property
    def early_us(self):
        return round(self.conditions.early_s * SECOND_US)

    def last_close_us(self, round_):
        return self.close_us[round_] + self.moved_us.get(round_, 0)

    @cached_property
    def least_time_us(self):
        return min(LEAST_TIME_MAX_S, self.conditions.window_s / 2) * SECOND_US

    def least_close_us(self, round_: int) -> float:
        """Bidders get back what the outage took of the round's rush, and time to send again after it."""
        start_us, end_us = self.conditions.outage_us
        close_us = self.close_us[round_]
        took_us = end_us - max(start_us, close_us - self.least_time_us)
        return max(close_us + took_us, end_us + min(TAIL_US, self.least_time_us))

    @cached_property
    def logged_us(self):
        """By round, when each operator first logged that it is published, the earliest first."""
        logged = defaultdict(list)
        for log in self.folder.glob("disks/*/control.log"):
            first = {}
            for stamp, round_ in re.findall(r"^(\S+)Z .* published window=d\d+-r(\d+)", log.read_text(), re.MULTILINE):
                first.setdefault(int(round_), datetime.fromisoformat(f"{stamp}+00:00").timestamp() * SECOND_US)
            for round_, at_us in first.items():
                logged[round_].append(at_us)
        return {round_: sorted(times) for round_, times in logged.items()}

    @cached_property
    def workload(self):
        bids = read_bids(self.conditions.workload) if self.conditions.workload else {}
        return {(*self.place_of(bid[:2]), *bid[2:]): moments for bid, moments in bids.items()}

    @cached_property
    def posted(self):
        """By the round in which they are to run, the saved postings as (party, reference, parameters), in order."""
        posted = defaultdict(list)
        for sent in self.events["sent"]:
            for posting in sent.get("postings", ()) if self.sheets[sent["sheet"]].saved else ():
                posted[sent["round"] + 1].append((sent["party"], posting["reference"], posting["parameters"]))
        for postings in posted.values():
            postings.sort(key=lambda posting: (oracle.number(posting[0]), len(posting[1]), posting[1]))
        return dict(posted)

    @cached_property
    def posted_places(self):
        """A run posts each auction of the workload under its round and number there as the reference, such as 3-17."""
        return {
            (round_ - 1, int(reference.split("-")[1])): (round_, number)
            for round_, postings in self.posted.items()
            for number, (_, reference, _) in enumerate(postings)
        }

    def place_of(self, scripted):
        """The round and number under which an auction of the workload was to run."""
        return self.posted_places.get(scripted, scripted)

    def due_us(self, round_, at_ms):
        """When a row of the workload was due, in a run whose rounds close by the clock."""
        window_us = self.conditions.window_s * SECOND_US
        return self.close_us[round_] - window_us + window_us * at_ms / self.workload_window_ms

    @cached_property
    def workload_window_ms(self):
        return json.loads((self.folder / "agreed" / "workload.json").read_text())["window_ms"]


def standing(receipts):
    """The operators whose receipts stand together: none from a life that another receipt shows to be over."""
    latest = defaultdict(int)
    for receipt in receipts:
        for operator, life in receipt["seen"]:
            latest[operator] = max(latest[operator], life)
    return {r["operator"] for r in receipts if r["life"] is None or r["life"] >= latest[r["operator"]]}


RULES = {}


def rule(check):
    """Registers a check, which yields one sentence for each breach that it finds."""
    RULES[check.__name__] = check
    return check


@rule
def workload_is_played(run):
    """The clients sent the workload: all of it, nothing else, no row early, and no rows of two moments together."""
    if not run.bids or not run.listed:
        yield "the history has no sheets or no auctions"
    yield from (f"{event['party']} would not send a row: {event['reason']}" for event in run.events["rejected"])
    if not run.conditions.workload:
        return
    auctions = {run.place_of(key): row for key, row in read_auctions(run.conditions.workload).items()}
    if auctions != read_auctions(run.folder / "agreed"):
        yield "the auctions are not the workload's"
    sent = {bid for bids in run.bids.values() for bid in bids}
    yield from (f"never sent: {bid}" for bid in run.workload.keys() - sent)
    yield from (f"sent, but not in the workload: {bid}" for bid in sent - run.workload.keys())
    for name, bids in run.bids.items():
        if "postings" in run.sheets[name].sent:
            continue
        moments = set.intersection(*(set(run.workload.get(bid, ())) for bid in bids))
        sent_us = run.sheets[name].sent["at_us"]
        if not moments:
            yield f"sheet {name} joins rows of different moments"
        elif run.conditions.window_s and sent_us < run.due_us(bids[0][0], min(moments)) - 1_000:
            yield f"sheet {name} was sent before it was due"


@rule
def saved_means_five_receipts(run):
    """A client calls a sheet saved only once it has five operators' valid receipts that stand together."""
    for name, sheet in run.sheets.items():
        if sheet.saved:
            signers = standing([receipt for receipt in sheet.receipts if receipt["line"] < sheet.saved["line"]])
            if len(signers & set(range(OPERATORS))) < QUORUM:
                yield f"sheet {name} was called saved on the receipts of {sorted(signers)}"


@rule
def saved_is_never_lost(run):
    """A sheet that was called saved, or that has five operators' receipts, is in its round's agreed set. They need
    not stand together, and the client need not have checked them."""
    out = {name for name, sheet in run.sheets.items() if sheet.sent and run.agreed.get(name) != sheet.sent["round"]}
    signers = defaultdict(set)
    for event in run.events["receipt"]:
        for name in out.intersection(event["sheets"]):
            if event["valid"] or run.roster.receipt(event["signed"]).holds:
                signers[name].add(event["operator"])
    for name in sorted(out):
        sheet = run.sheets[name]
        if sheet.saved or len(signers[name]) >= QUORUM:
            yield f"sheet {name} of {sheet.sent['party']} was saved, and is not in the agreed set"


@rule
def receipts_are_signed(run):
    """A receipt that a client took is its operator's signature on those very sheets, in their shard, and says what the
    history has it say. Sheets are named by their hashes, so those with the lowest names are a fair sample."""
    sample = set(sorted(run.bids)[:SHEETS_VERIFIED])
    for event in run.events["receipt"]:
        if not event["valid"] or sample.isdisjoint(event["sheets"]):
            continue
        receipt = run.roster.receipt(event["signed"])
        whose = f"the receipt of operator {event['operator']} for sheet {event['sheets'][0]}"
        names = [sheet[:NAME_DIGITS] for sheet in receipt.sheets]
        if not receipt.holds:
            yield f"{whose} does not verify"
        if (receipt.operator, names, receipt.life, receipt.seen) != tuple(map(event.get, ("operator", "sheets", "life", "seen"))):
            yield f"{whose} says something else under its signature"
        round_, stage, shard = receipt.place
        for name in sample.intersection(names):
            sent = run.sheets[name].sent
            if (sent["round"], sent["shard"]) != (round_ * run.stages + stage, shard):
                yield f"{whose} is for another shard"


@rule
def heads_are_signed(run):
    """Each head that a party took has five operators' signatures, on just what the history has it say."""
    for event in run.events["published"]:
        head = run.roster.head(event["signed"])
        whose = f"{event['party']}'s head of round {event['round']}"
        if len(head.signers) < QUORUM:
            yield f"{whose} has good signatures of {sorted(head.signers)} only"
        signed = head.round * run.stages + head.stage, head.link[:NAME_DIGITS], head.previous[:NAME_DIGITS], head.auctions
        if signed != tuple(map(event.get, ("round", "head", "previous", "auctions"))):
            yield f"{whose} says something else under its signatures"


@rule
def every_sheet_is_settled(run):
    """A sheet in the agreed set gets its five receipts. The sender of any other is told, by three operators."""
    yield from (f"sheet {name} is agreed, and nobody sent it" for name in run.agreed.keys() - run.bids.keys())
    for name, sheet in run.sheets.items():
        if name in run.agreed and (sheet.refused or not sheet.saved):
            yield f"sheet {name} is agreed, and its sender was not told just that"
        if name not in run.agreed and not sheet.saved and not sheet.refused:
            yield f"the sender of sheet {name} was never told that it is out"
        if sheet.refused:
            reason = sheet.refused["reason"]
            refusers = {refusal["operator"] for refusal in sheet.refusals if refusal["reason"] == reason}
            if len(refusers) < SOME_HONEST:
                yield f"sheet {name} was given up as {reason} on the word of fewer than three"
            if reason != "Late":
                yield f"sheet {name}, which is well formed, was refused as {reason}"


@rule
def agreed_is_saved(run):
    """agreed/ holds exactly the listed auctions, and the bids that the clients saw saved."""
    listed = {key: {name: str(value) for name, value in row.items()} for key, row in run.listed.items()}
    if listed != read_auctions(run.folder / "agreed"):
        yield "agreed/auctions.csv is not what was listed"
    agreed = read_bids(run.folder / "agreed").keys()
    yield from (f"saved, and not in agreed/: {bid}" for bid in run.saved_bids.keys() - agreed)
    yield from (f"in agreed/, and never saved: {bid}" for bid in agreed - run.saved_bids.keys())


@rule
def postings_are_listed(run):
    """A round's auctions are the postings that were saved in the round before: each once, unchanged, and in order
    of party and reference."""
    if not run.conditions.posted:
        return
    owed = {
        (round_, number): parameters
        for round_, postings in run.posted.items()
        for number, (_, _, parameters) in enumerate(postings)
    }
    for key in sorted(owed.keys() | run.listed.keys()):
        if owed.get(key) != run.listed.get(key):
            yield f"auction {key} is listed as {run.listed.get(key)}, and was posted as {owed.get(key)}"


@rule
def one_result(run):
    """All parties, and the public record, have the same head for a round and the same result for an auction."""
    heads, verdicts = defaultdict(set), {}
    for event in run.events["published"]:
        heads[event["round"]].add((event["head"], event["previous"]))
    for event in run.events["result"]:
        verdict = event["outcome"], event.get("public"), event.get("guilty"), event["named"]
        if verdicts.setdefault(place(event), verdict) != verdict:
            yield f"{event['party']} has a second result for auction {place(event)}"
    for shard in run.shards:
        round_, certificate = run.round_of(shard), json.loads((shard / "certificate.json").read_text())
        heads[round_].add((certificate["head"][:NAME_DIGITS], certificate["previous"][:NAME_DIGITS]))
        for line in read_lines(shard / "results.jsonl"):
            if (key := (round_, line["auction"])) in verdicts and verdicts[key][1] != line.get("public"):
                yield f"the record has another result for auction {key} than the clients"
    yield from (f"round {round_} has the heads {sorted(seen)}" for round_, seen in heads.items() if len(seen) > 1)


@rule
def everyone_gets_the_result(run):
    """Whoever has a saved bid in an auction, or an output from it, gets its result. Somebody gets each."""
    got = {(*place(event), event["party"]) for event in run.events["result"]}
    owed = {(round_, auction, party) for round_, auction, _, party, *_ in run.saved_bids}
    owed |= {(*key, party) for key, line in run.expected.items() for party in line.get("private", ())}
    owed |= {(*key, parameters["shipper"]) for key, parameters in run.listed.items() if "shipper" in parameters}
    yield from (f"{party} has no result for auction {(round_, auction)}" for round_, auction, party in owed - got)
    yield from (f"nobody has a result for auction {key}" for key in run.listed.keys() - {each[:2] for each in got})


@rule
def results_are_central(run):
    """Each result that a client took, and each line of results.jsonl, is the oracle's for the saved bids."""
    for event in run.events["result"]:
        want = run.expected.get(place(event), {})
        if any(event.get(key) != want.get(key) for key in ("outcome", "public", "guilty")):
            yield f"{event['party']} has a wrong result for auction {place(event)}"
    for line in read_lines(run.folder / "results.jsonl"):
        want = run.expected.get(place(line))
        if not want or any(({"private": {}} | line).get(key) != value for key, value in want.items()):
            yield f"results.jsonl is wrong for auction {place(line)}"


@rule
def private_outputs_are_exact(run):
    """A party decrypts what the rule gives to it: no less, and nothing of anyone else's."""
    for event in run.events["result"]:
        want = run.expected.get(place(event), {}).get("private", {}).get(event["party"])
        if (event.get("private") or None) != want:
            yield f"{event['party']} learnt {event.get('private')} from auction {place(event)}, not {want}"


@rule
def nothing_before_the_close(run):
    """No result is heard before its round's close, and no sheet that is sent after one is heard counts."""
    for round_, news_us in run.first_news_us.items():
        if news_us < run.close_us[round_] - run.early_us:
            yield f"results of round {round_} were out {run.close_us[round_] - news_us} us before its close"
    for sent in run.events["sent"]:
        if sent["sheet"] in run.agreed and sent["at_us"] > run.first_news_us.get(sent["round"], sent["at_us"]):
            yield f"sheet {sent['sheet']} counts, though it was sent when results were out"


@rule
def only_the_guilty_are_named(run):
    """A bidder is named just where it equivocated, and an operator only if it cheated."""
    for event in run.events["result"]:
        guilty = run.equivocators[place(event)]
        if set(event["named"]) != guilty or event.get("guilty") not in guilty | {None}:
            yield f"auction {place(event)} names {event['named']} {event.get('guilty', '')}, not {sorted(guilty)}"
    if set(run.report["named_bidders"]) != set().union(*run.equivocators.values()):
        yield f"the report names the bidders {run.report['named_bidders']}"
    yield from (f"an honest bid is on two sheets: {bid}" for bid, sheets in run.saved_bids.items() if len(sheets) > 1)
    named = set(map(oracle.number, run.report["named"]))
    yield from (f"operator {honest} is honest, and named" for honest in named - run.conditions.cheaters)
    yield from (f"operator {cheat} lied, and is not named" for cheat in run.conditions.must_name - named)


@rule
def published_in_order(run):
    """The heads form one chain, each signed by five. Results come by round and auction, once each."""
    heads = {-1: NO_HEAD} | {event["round"]: event["head"] for event in run.events["published"]}
    if run.conditions.posted:
        # Round 0 only takes postings, so no client asks for its results.
        first = next(shard for shard in run.shards if run.round_of(shard) == 0)
        heads[0] = json.loads((first / "certificate.json").read_text())["head"][:NAME_DIGITS]
    sizes = Counter(round_ for round_, _ in run.listed)
    for event in run.events["published"]:
        whose = f"{event['party']}'s head of round {event['round']}"
        if event["previous"] != heads.get(event["round"] - 1):
            yield f"{whose} does not follow the one before"
        if len(set(event["signers"]) & set(range(OPERATORS))) < QUORUM:
            yield f"{whose} is signed by {event['signers']} only"
        if event["auctions"] != sizes[event["round"]]:
            yield f"{whose} is over {event['auctions']} auctions"
    last = {(event["party"], event["round"]): -1 for event in run.events["published"]}
    for event in run.events["result"]:
        if event["auction"] <= last.get((event["party"], event["round"]), event["auction"]):
            yield f"{event['party']} has auction {place(event)} out of turn, or under no head"
        last[event["party"], event["round"]] = event["auction"]
    if list(map(place, read_lines(run.folder / "results.jsonl"))) != sorted(run.listed):
        yield "results.jsonl is not the listed auctions in order"


@rule
def never_guessed(run):
    """While no five operators can talk, no round that closes is published. If bidders cannot reach five either, no
    new sheet is saved."""
    start_us, end_us = run.conditions.outage_us or (0, 0)
    for name, sheet in run.sheets.items():
        if run.conditions.partitioned:
            break
        if sheet.sent and sheet.saved and start_us < sheet.sent["at_us"] and sheet.saved["at_us"] < end_us:
            yield f"sheet {name} was saved without a quorum"
    for round_, news_us in run.first_news_us.items():
        if start_us < run.close_us[round_] and news_us < end_us:
            yield f"round {round_} was published without a quorum"


@rule
def an_outage_moves_the_close(run):
    """What an outage took of a rush is given back, and later windows keep their least time.
    A close that bidders were told of is kept, whatever cheaters do."""
    conditions = run.conditions
    for round_ in sorted(conditions.must_move):
        if round_ not in run.moved_us:
            yield f"an outage broke the rush of round {round_}, and no bidder was told of a new close"
        elif conditions.outage_us and run.last_close_us(round_) < run.least_close_us(round_):
            yield f"round {round_} closed less than what it was owed after the outage"
    if not conditions.window_s:
        return
    for round_, news_us in run.first_news_us.items():
        if round_ in run.moved_us and news_us < run.last_close_us(round_):
            yield f"results of round {round_} were out before the close that bidders were told"
        # Late results would excuse this, but only a later stage can have those.
        if round_ - 1 in run.moved_us and news_us < run.last_close_us(round_ - 1) + run.least_time_us:
            yield f"round {round_} closed less than its least time after the round before"


@rule
def each_shard_has_its_close(run):
    """An outage of all workers moves the one close that all shards have, and not too far."""
    conditions = run.conditions
    if not conditions.window_s:
        return
    for round_ in sorted({sent["round"] for sent in run.events["sent"]}):
        if round_ not in conditions.must_move:
            continue
        if round_ not in run.told_close_us:
            yield f"no bidder was told of a new close for round {round_}"
        elif conditions.outage_us and run.told_close_us[round_] < run.least_close_us(round_):
            yield f"round {round_} closed less than what it was owed after the outage"
    for event in run.events["moved"]:
        round_ = event["round"]
        # A close also moves to keep its distance from the one before.
        start_us = max(event["at_us"] + MOVE_SLACK_US, run.told_close_us.get(round_ - 1, 0))
        if round_ in run.close_us and event["moved_to_us"] > start_us + run.least_time_us:
            yield f"the close of round {round_} moved too far, to {event['moved_to_us']}"


@rule
def all_have_one_close(run):
    """If a close moves, all who send in its round are told the same one in the end, and it never moves back. No sheet
    counts that was sent after another of its round, in whatever shard, had been refused as late."""
    told = defaultdict(dict)
    for event in run.events["moved"]:
        round_, party = event["round"], event.get("party")
        if event["moved_to_us"] < told[round_].get(party, 0):
            yield f"{party} was told that the close of round {round_} moved back"
        told[round_][party] = event["moved_to_us"]
    for round_, party in sorted({(sent["round"], sent["party"]) for sent in run.events["sent"]}):
        close_us = run.told_close_us.get(round_)
        if close_us and told[round_].get(party) != close_us:
            yield f"{party} was last told that round {round_} closes at {told[round_].get(party)}, and another at {close_us}"
    first_refusal_us = {}
    for sheet in run.sheets.values():
        if sheet.sent and sheet.refused and sheet.refused["reason"] == "Late":
            round_, at_us = sheet.sent["round"], sheet.refused["at_us"]
            first_refusal_us[round_] = min(at_us, first_refusal_us.get(round_, at_us))
    for sent in run.events["sent"]:
        if sent["sheet"] in run.agreed and sent["at_us"] > first_refusal_us.get(sent["round"], sent["at_us"]):
            yield f"sheet {sent['sheet']} counts, though it was sent after another had been refused as late"


@rule
def a_told_close_is_true(run):
    """Three operators call a sheet late only once the latest close that any bidder was told has passed."""
    for name, sheet in run.sheets.items():
        if not sheet.sent or not sheet.refused or not run.conditions.window_s:
            continue
        round_ = sheet.sent["round"]
        early_us = run.told_close_us.get(round_, run.close_us[round_]) - sheet.refused["at_us"]
        if early_us > run.early_us:
            yield f"sheet {name} was refused {early_us} us before the close of round {round_}"


@rule
def replaced_stays_replaced(run):
    """A replaced node that is started again stops by itself, and its operator gives no receipt meanwhile. After
    that its successor gives receipts again."""
    revived_us = run.conditions.revived_us
    stopped = Counter(run.report["crashed"])
    for node, times in Counter(node for node, _, _ in revived_us).items():
        if stopped[node] < times:
            yield f"{node} was replaced, and stopped at only {stopped[node]} of its {times} starts"
    for node, start_us, end_us in revived_us:
        operator = oracle.number(node.split("/")[0])
        is_back = False
        for name, sheet in run.sheets.items():
            for receipt in sheet.receipts if sheet.sent else ():
                if receipt["operator"] != operator or sheet.sent["at_us"] < start_us:
                    continue
                if receipt["at_us"] < end_us:
                    yield f"{node} was replaced, and its operator gave a receipt for sheet {name}"
                else:
                    is_back = True
        if not is_back:
            yield f"the successor of {node} gave no receipt after {end_us}"


@rule
def the_stock_outlives_restarts(run):
    """Five operators take a round's products from the stock of one earlier round, although nodes have restarted.
    Clients cannot see this, so it is read from the workers' logs."""
    founders = defaultdict(dict)
    for log in sorted(run.folder.glob("disks/*/worker-*.log")):
        for shard, founder in re.findall(r'"stock-continued" shard=(\S+) founder=(\S+)', log.read_text()):
            founders[shard][log.parent.name] = founder
    for shard in run.shards:
        if run.round_of(shard) not in run.conditions.must_inherit:
            continue
        votes = Counter(founders[shard.name].values())
        if max(votes.values(), default=0) < QUORUM:
            yield f"no five operators went on with one stock in {shard.name}: {dict(votes)}"


@rule
def no_quota_is_shared(run):
    """`run` gives each party all the quota that it needs. So no honest operator speaks of one, whatever others send."""
    for refusal in run.events["refusal"]:
        if refusal["reason"] in QUOTA_REASONS and refusal["operator"] not in run.conditions.cheaters:
            yield f"operator {refusal['operator']} refused {refusal['sheets'][0]} as {refusal['reason']}"


@rule
def prompt_after_a_power_cut(run):
    """After a silent power cut, each bidder has its results within 3 s of the cluster. The cluster has them once
    five operators have logged them, or any bidder has them."""
    if not run.conditions.silent:
        return
    waiting = [event for event in run.events["published"] if event["at_us"] > run.conditions.outage_us[1]]
    for round_ in sorted({event["round"] for event in waiting}):
        heard = [event for event in waiting if event["round"] == round_]
        cluster_us = min(event["at_us"] for event in heard)
        logged = run.logged_us.get(round_, [])
        # What was logged before the power came back says nothing of when the cluster could serve it again.
        if len(logged) >= QUORUM and logged[QUORUM - 1] > run.conditions.outage_us[1]:
            cluster_us = min(cluster_us, logged[QUORUM - 1])
        for event in heard:
            behind_us = event["at_us"] - cluster_us
            if behind_us > PROMPT_US:
                yield f"{event['party']} had round {round_} {behind_us / SECOND_US:.2f} s after the cluster"


@rule
def state_follows_its_key(run):
    """In `budget`, what the buyer is told is left under a key is what it was last told, plus its saved deposit, less
    the price. This needs no oracle."""
    if not run.has_state:
        return
    # The highest version stands, and may be a withdrawal.
    by_version = sorted((bid for bid in run.saved_bids if bid[2] == "deposit"), key=lambda bid: bid[5])
    deposits = {bid[:2]: dict(bid[-1])["value"] if bid[-1] else 0 for bid in by_version}
    told = {place(event): event.get("private") or {} for event in run.events["result"] if event["party"] == budget.BUYER}
    left = defaultdict(int)
    for auction, parameters in sorted(run.listed.items()):
        key = parameters["order"]
        outputs = told.get(auction, {})
        due = min(left[key] + deposits.get(auction, 0), oracle.U32_MAX) - outputs.get("price", 0)
        if outputs.get("left") != due:
            yield f"key {key} has {outputs.get('left')} left after auction {auction}, not {due}"
        left[key] = outputs.get("left", due)


@rule
def nothing_crashes(run):
    """No node ends or panics by itself, unless it has been replaced."""
    excused = Counter(node for node, _, _ in run.conditions.revived_us)
    yield from (f"crashed: {node}" for node in Counter(run.report["crashed"]) - excused)
    for log in sorted(run.folder.glob("disks/*/*.log")):
        if b"panicked" in log.read_bytes():
            yield f"{log} shows a panic"


@rule
def report_is_true(run):
    """report.json counts the rows that the history has, and shows no shorter waits, even if a close moved."""
    sheets = [(sheet, len(run.bids[name])) for name, sheet in run.sheets.items() if sheet.sent]
    saved = [(sheet, rows) for sheet, rows in sheets if sheet.saved]
    for figure, counted in ("bids_sent", sheets), ("bids_saved", saved):
        if run.report[figure] != (rows := sum(rows * len(sheet.due_us) for sheet, rows in counted)):
            yield f"{figure} is {run.report[figure]}, and the history has {rows}"
    longest_us = {
        "receipt_ms": max((sheet.saved["at_us"] - due for sheet, _ in saved for due in sheet.due_us), default=0),
        "close_to_result_ms": max((e["at_us"] - run.close_us[e["round"]] for e in run.events["result"]), default=0),
    }
    for figure, wait_us in longest_us.items():
        if run.report[figure]["max"] * 1_000 < wait_us - 1:
            yield f"the longest {figure} is {run.report[figure]['max']}, and the history has {wait_us / 1_000}"
    moved_us = max(run.moved_us.values(), default=0)
    if run.report["close_moved_ms"] * 1_000 < moved_us - 1:
        yield f"close_moved_ms is {run.report['close_moved_ms']}, and the history has {moved_us / 1_000}"


@rule
def timely(run):
    """In every round, a bid due 1 s before the scheduled close is agreed, and so are nine in ten of its sheets.
    Without a clock, every bid is. With at most two faulty, no close moves."""
    if not run.conditions.many_faulty:
        yield from (f"the close of round {round_} moved, though five operators were sound" for round_ in run.moved_us)
    is_promised_always = not (run.conditions.crowded and run.conditions.many_faulty and run.conditions.window_s)
    late = Counter()
    for name, sheet in run.sheets.items():
        if name in run.agreed or not sheet.sent:
            continue
        if not is_promised_always and sheet.sent["round"] not in run.moved_us:
            continue
        round_, due_us = sheet.sent["round"], min(sheet.due_us, default=sheet.sent["at_us"])
        if run.conditions.window_s and (moments := run.workload.get(run.bids[name][0])):
            due_us = min(due_us, run.due_us(round_, max(moments)))
        early_us = run.close_us[round_] - due_us
        # Most sheets are due in the last seconds, which a fast clock may take away.
        if not run.early_us:
            late[round_] += 1
        if early_us >= SECOND_US + run.early_us or not run.conditions.window_s:
            # A client that was itself far behind points to an overloaded machine.
            lag_us = sheet.sent["at_us"] - due_us
            yield (
                f"sheet {name}, due {early_us / SECOND_US:.2f} s before the close of round {round_}, is not agreed. "
                f"Its client sent it {lag_us / SECOND_US:.2f} s after it was due"
            )
    sent = Counter(sheet.sent["round"] for sheet in run.sheets.values() if sheet.sent)
    for round_, count in late.items():
        if count > max(LATE_ALWAYS_EXCUSED, LATE_SHARE_MAX * sent[round_]):
            yield f"in round {round_}, {count / sent[round_]:.0%} of its sheets are late, {count} of {sent[round_]}"


@rule
def sent_in_time_counts(run):
    """A sheet that left its client 1 s before the latest close that any bidder was told is agreed. Unlike
    `timely`, this does not blame the cluster for a client that fell behind."""
    if not run.conditions.window_s or run.conditions.crowded:
        return
    for sent in run.events["sent"]:
        round_ = sent["round"]
        if run.conditions.posted and round_ == 0:
            # It only takes postings, and is closed by hand once they are all saved.
            if sent["sheet"] not in run.agreed:
                yield f"sheet {sent['sheet']} of the round for postings is not agreed"
            continue
        early_us = run.told_close_us.get(round_, run.close_us[round_]) - sent["at_us"]
        if sent["sheet"] not in run.agreed and early_us >= SECOND_US + run.early_us:
            yield f"sheet {sent['sheet']} left {early_us / SECOND_US:.2f} s before the close of round {round_}, and is not agreed"


def breaches(run):
    """For each rule that the run breaks, how."""
    return {name: found for name, check in RULES.items() if (found := list(check(run)))}


def summary(run):
    late = sum(1 for sheet in run.sheets.values() if sheet.refused)
    restarts = {tuple(seen) for receipt in run.events["receipt"] for seen in receipt["seen"]}
    return (
        f"{len(run.agreed)} sheets agreed and {late} late, {len(run.events['result'])} results of "
        f"{len(run.listed)} auctions taken, {len(restarts)} restarts seen in receipts, {len(run.moved_us)} closes moved"
    )


def main():
    def numbers(text):
        return frozenset(map(int, text.split(",")))

    def interval(text):
        return tuple(map(int, text.split("..")))

    def revival(text):
        node, span = text.split("@")
        return node, *interval(span)

    def new_key(text):
        operator, key, round_ = text.split(":")
        return int(operator), (bytes.fromhex(key), int(round_))

    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="the run's --out")
    parser.add_argument("--workload", type=Path, help="what the run was given to play")
    parser.add_argument("--window", type=float, dest="window_s", help="the run's --window, if it had one")
    parser.add_argument("--cheaters", type=numbers, default=frozenset(), help="operators that cheated, as in 2,5")
    parser.add_argument("--must-name", type=numbers, default=frozenset(), help="those that did so provably")
    parser.add_argument("--many-faulty", action="store_true", help="more than two were faulty at some time")
    # --crowded keeps a busy machine from failing a run; that gain was not measured. It is off because it judges less.
    # Turn it on where the cores are shared (journal 88 describes the check).
    parser.add_argument("--crowded", action="store_true", help="the machine is shared: judge less of what depends on speed")
    parser.add_argument("--outage", type=interval, dest="outage_us", metavar="A..B", help="no quorum, in Unix us")
    parser.add_argument("--partitioned", action="store_true", help="in the outage, bidders still reached everyone")
    parser.add_argument("--silent", action="store_true", help="the outage was a power cut that closed no connection")
    parser.add_argument("--must-move", type=numbers, default=frozenset(), help="rounds whose rush an outage broke")
    parser.add_argument("--revived", type=revival, action="append", default=[], dest="revived_us", metavar="NODE@A..B",
                        help="a replaced node, such as operator-2/control, ran in its successor's place")
    parser.add_argument("--must-inherit", type=numbers, default=frozenset(), help="rounds that go on with a stock")
    parser.add_argument("--early", type=float, default=0, dest="early_s", help="seconds that a fast clock may take off a round")
    parser.add_argument("--posted", action="store_true", help="the run had --posted")
    parser.add_argument("--new-key", type=new_key, action="append", default=[], dest="new_keys", metavar="OPERATOR:KEY:ROUND",
                        help="an operator's key changed once, and the old one is void from that round on")
    arguments = vars(parser.parse_args())

    gc.disable()  # Millions of small objects and no cycles: collecting only takes time.
    run = Run(arguments.pop("folder"), Conditions(**arguments))
    found = breaches(run)
    for name, sentences in found.items():
        print(f"BROKEN {name}, {len(sentences)} times. {RULES[name].__doc__}")
        for sentence in sentences[:3]:
            print(f"    {sentence[:300]}")
    print(f"{len(RULES) - len(found)} of {len(RULES)} rules hold: {summary(run)}", flush=True)
    os._exit(0 if not found else 3 if found.keys() <= SPEED_RULES else 1)  # Freeing them one by one takes seconds.


if __name__ == "__main__":
    main()
