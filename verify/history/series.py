"""Which sheets of an agreed set their parties have replaced: rules RP1 to RP3 of docs/protocol/inputs.md.

A floor is a withdrawal of every sheet of bids below it. A plan is one of the standing bids that it does not name.
"""

from collections import defaultdict
from collections.abc import Iterable
from typing import Any

Line = dict[str, Any]


def replaced(sheets: Iterable[tuple[Line, Line]]) -> set[str]:
    """Takes each agreed sheet's `sent` line of the history, with its line of `sheets.jsonl`."""
    by_party: dict[tuple[str, int, int], list[tuple[Line, Line]]] = defaultdict(list)
    for sent, recorded in sheets:
        by_party[sent["party"], sent["round"], sent["stage"]].append((sent, recorded))
    names = set()
    for own in by_party.values():
        floor = max(int(recorded.get("floor", 0)) for _, recorded in own)
        plans = [recorded["plan"] for _, recorded in own if "plan" in recorded]
        for sent, recorded in own:
            if sent.get("postings") or all(row.get("withdrawn") for row in sent["bids"]):
                continue
            is_below = all(row["version"] < floor for row in sent["bids"])
            if is_below or ("plan" in recorded and not is_in_force(int(recorded["plan"]["serial"]), plans)):
                names.add(sent["sheet"])
    return names


def is_in_force(serial: int, plans: list[Line]) -> bool:
    highest = max(int(plan["serial"]) for plan in plans)
    [first, *others] = [plan for plan in plans if int(plan["serial"]) == highest]
    is_named = any(int(low) <= serial <= int(high) for low, high in first["keeps"])
    return serial == highest or (is_named and not others)
