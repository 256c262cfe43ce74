"""What a storm's logbook allows to have counted. A request without a clear answer may count or not, so each answer here is a set."""

from collections import defaultdict
from collections.abc import Iterator
from decimal import Decimal
from typing import Any, NamedTuple

from comparing import LANE_MILES
from logbook import Line, Lines

# How far the close that a result states may be from the moment at which requests stopped counting.
SLACK_S = 0.5
NEVER = float("inf")
SAVED, VOID, UNCLEAR, SAVED_LATER, LATE = "saved", "void", "unclear", "saved later", "late"

# The cents of an offer, a number of trucks, whether a carrier confirms, or None for no bid.
Value = int | bool | None
# A party, a round, an input and an auction.
Slot = tuple[str, int, str, int]


class Run(NamedTuple):
    """One auction of a load, with what its shipper was told in each stage."""

    round: int
    auction: int
    shipper: str
    reference: int
    outputs: list[Line]


class Row(NamedTuple):
    request: Line
    value: Value
    fate: str


def cents_of(amount: str) -> int:
    return int(Decimal(amount) * 100)


def fate_of(request: Line) -> str:
    code, answer = request["code"], request["answer"]
    if code == 200:
        return SAVED
    if code in (0, 202, 412, 500, 504) or answer.get("saved") or answer.get("status") not in (None, "refused"):
        return UNCLEAR
    return LATE if "clos" in str(answer) or "late" in str(answer) else VOID


def value_of(bid: Line) -> Any:
    """Another folder's is unknown."""
    if bid["withdrawn"]:
        return None
    if bid["value"] is None:
        return "unknown"
    return cents_of(bid["value"]["linehaul"]) if bid["input"] == "offers" else bid["value"]["trucks"] if bid["input"] == "fleet" else bid["value"]


class Account:
    def __init__(self, lines: Lines) -> None:
        self.lines = lines
        self.versions = {it["round"]: it["version"] for it in lines["record"]}
        self.closes: dict[tuple[int, int], float] = {(it["round"], it["stage"]): it["closed_ms"] / 1000 for line in lines["results"] for it in line["stages"]}
        self.last_stage = max(stage for _, stage in self.closes)
        self.runs = list({run[:2]: run for run in self.shippers_runs()}.values())
        self.loads = {load["reference"]: load | {"party": it["party"]} for it in lines["post"] for load in it["loads"]}
        self.listed: dict[int, float] = {}
        for listing in lines["listing"]:
            self.listed.setdefault(listing["round"], listing["at"])
        self.folders = defaultdict(set)
        for view in lines["view"]:
            self.folders[view["party"]].add(view["folder"])
        self.prices = {(it["party"], it["version"], it["lane"]): it["cents"] for it in lines["standing"]}
        self.signed: defaultdict[tuple[str, Slot], list[tuple[Value, Line]]] = defaultdict(list)
        for line in lines["sheets"]:
            for sheet in line["sheets"]:
                for bid in (it for it in sheet["bids"] if it["input"] != "terms"):
                    self.signed[line["folder"], (line["party"], line["round"], bid["input"], bid["auction"])].append((value_of(bid), sheet | bid))
        self.rows = self.settled_rows()

    def shippers_runs(self) -> Iterator[Run]:
        for line in self.lines["results"]:
            for stages in zip(*(it["auctions"] for it in line["stages"]), strict=False):
                if (parameters := stages[0]["parameters"])["shipper"] == line["party"]:
                    yield Run(line["round"], stages[0]["auction"], line["party"], parameters["distance"], [it["private"] or {} for it in stages])

    def round_open_at(self, moment: float) -> float:
        return min((number for (number, _), close in self.closes.items() if close > moment), default=NEVER)

    def rows_of(self, request: Line) -> Iterator[tuple[str, int, Row]]:
        """A withdrawal of all bids covers each stage that is still open, and its answer is the worst of theirs."""
        fate = fate_of(request)
        if not request.get("is_floor"):
            yield from ((request["input"], auction, Row(request, value, fate)) for auction, value in request["rows"])
            return
        is_past_bidding = self.last_stage > 0 and fate == SAVED and request["sent"] > self.closes[request["round"], 0] - SLACK_S
        bidding = Row(request, None, UNCLEAR if is_past_bidding else fate)
        yield "fleet", 0, bidding
        for auction, _ in request["rows"]:
            yield "offers", auction, bidding
            yield "confirm", auction, Row(request, None, UNCLEAR if fate == LATE else fate)

    def settled_rows(self) -> dict[Slot, list[Row]]:
        """Where a folder lists just as many rows as its requests can have signed, it says what became of the unclear ones."""
        rows: dict[Slot, list[Row]] = defaultdict(list)
        for request in self.lines["bids"]:
            for input_, auction, row in self.rows_of(request):
                rows[request["party"], request["round"], input_, auction].append(row)
        for slot, own in rows.items():
            for index, row in enumerate(own):
                if row.fate != UNCLEAR or row.request.get("is_floor"):
                    continue
                folder = row.request["folder"]
                alike = [it.request for it in own if (it.request["folder"], it.value) == (folder, row.value) and "status" in it.request["answer"]]
                alike = [it for it in alike if not it.get("is_floor") and it["code"]]
                sheets = sorted((sheet for value, sheet in self.signed[folder, slot] if value == row.value), key=lambda it: int(it["version"]))
                if len(alike) == len(sheets) and row.request in alike:
                    sheet = sheets[alike.index(row.request)]
                    refusal = LATE if "clos" in str(sheet["reason"]) else VOID
                    own[index] = row._replace(fate={"saved": SAVED_LATER, "refused": refusal}.get(sheet["status"], UNCLEAR))
        return rows

    def bids(self, slot: Slot) -> set[Value]:
        """A saved row replaces all before it, but for those that another folder may still have sent afterwards."""
        standing: list[tuple[str | None, Value]] = [(None, None)]
        for row in self.rows.get(slot, []):
            folder = row.request["folder"]
            if row.fate in (SAVED, SAVED_LATER):
                standing = [it for it in standing if it[0] not in (None, folder)]
            if row.fate not in (VOID, LATE):
                standing.append((None if row.fate == SAVED else folder, row.value))
        return {value for _, value in standing}

    def standing_bids(self, party: str, run: Run, input_: str) -> set[Value]:
        """Two folders replace each other's plans, so only a sole one shows where it has bid."""
        if not (cents := self.prices.get((party, self.versions[run.round], run.reference // LANE_MILES))):
            return {None}
        value = cents if input_ == "offers" else True
        [folder, *others] = self.folders[party]
        sheets = [sheet for _, sheet in self.signed[folder, (party, run.round, input_, run.auction)] if sheet["status"] != "refused"]
        if others or any(it["status"] != "saved" or it["withdrawn"] or it.get("replaced") for it in sheets):
            return {value, None}
        return {value if sheets else None}

    def reserves(self, run: Run) -> set[int]:
        close = self.closes[run.round, 0]
        certain, unclear = self.loads[run.reference]["cents"], set()
        for request in self.lines["terms"]:
            if request["reference"] != run.reference or request["sent"] > close + SLACK_S or fate_of(request) in (VOID, LATE):
                continue
            if fate_of(request) == SAVED and request["at"] < close - SLACK_S:
                certain = request["cents"]
            else:
                unclear.add(request["cents"])
        return {certain, *unclear}

    def is_invited(self, carrier: str, number: int, reference: int) -> set[bool]:
        """A round takes the network as it stood at its listing, which comes after the round before has closed."""
        load = self.loads[reference]
        if not load["is_private"]:
            return {True}
        earliest = self.closes.get((number - 1, self.last_stage), float(self.lines["post"][0]["sent"])) - SLACK_S
        latest = self.listed.get(number, NEVER)
        possible: set[bool] = set()
        for change in self.lines["network"]:
            if change["party"] == load["party"] and change["sent"] < latest:
                is_certain = change["at"] < earliest and change["code"] == 200
                possible = {carrier in change["members"]} | (set() if is_certain else possible)
        return possible

    def is_suspended(self, carrier: str, number: int, stage: int) -> set[bool]:
        possible = {False}
        for suspension, lift in zip(self.lines["suspend"], self.lines["lift"], strict=True):
            if suspension["party"] != carrier or (number, stage) < (suspension["from_round"], suspension["from_stage"]):
                continue
            if until_round := lift.get("until_round"):
                if number < until_round:
                    return {True}
            elif self.listed.get(number, NEVER) < lift["sent"]:
                return {True}
            elif number <= self.round_open_at(lift["at"] + SLACK_S):
                possible.add(True)
        return possible
