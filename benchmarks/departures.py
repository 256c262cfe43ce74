"""Says whose fault a run's unsaved sheets were. Each is an `Unsaved` of crates/devnet/src/departures.rs, which has the same limits."""
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any

Sheet = dict[str, Any]

# A sheet that leaves its client so long before the close is promised to count.
TIMELY_LEAD_S = 1
NOTABLE_DELAY_S = 0.25
FELL_BEHIND = "The players fell behind, so this run does not show the cluster's limit."


def lead_s(sheet: Sheet, moment: str) -> float | None:
    """How long before the close it was "due", was "given" to its client, or "left" that."""
    at_us = sheet[f"{moment}_us"]
    return None if at_us is None else float(sheet["close_us"] - at_us) / 1e6


def left_in_time(sheet: Sheet) -> bool:
    return (lead_s(sheet, "left") or 0) >= TIMELY_LEAD_S


def was_held_up(sheet: Sheet) -> bool:
    return bool((sheet["left_us"] or sheet["given_us"]) - sheet["due_us"] > NOTABLE_DELAY_S * 1e6)


def fell_behind(sheets: Iterable[Sheet], departure_p99_s: float) -> bool:
    """Whether sheets left long after they were due: more than one in a hundred, or one that was then not saved."""
    return departure_p99_s > NOTABLE_DELAY_S or any(map(was_held_up, sheets))


def rows_in(sheets: Iterable[Sheet]) -> int:
    return sum(sheet["rows"] for sheet in sheets)


def summary(sheets: Sequence[Sheet]) -> str:
    """
    >>> summary([{"rows": 3, "due_us": 0, "given_us": 0, "left_us": 2_100_000, "close_us": 2_000_000, "reason": "Late"}])
    'Unsaved sheets: 1 Late. The earliest was due 2.00 s and left -0.10 s before the close. 0 had left 1 s or more before it, and 1 were held up.'
    """
    if not sheets:
        return "No sheet is listed as unsaved."
    reasons = Counter(sheet["reason"] if sheet["left_us"] else "never left" for sheet in sheets)

    def earliest(moment: str) -> str:
        leads = [lead for sheet in sheets if (lead := lead_s(sheet, moment)) is not None]
        return f"{max(leads):.2f} s" if leads else "at no time"

    counts = ", ".join(f"{count:,} {reason}" for reason, count in reasons.most_common())
    timely, held_up = (sum(map(test, sheets)) for test in (left_in_time, was_held_up))
    return (
        f"Unsaved sheets: {counts}. The earliest was due {earliest('due')} and left {earliest('left')} before the close. "
        f"{timely:,} had left {TIMELY_LEAD_S} s or more before it, and {held_up:,} were held up."
    )


def of_report(report: dict[str, Any]) -> str:
    """For a `report.json`. Those of older commits list no sheets."""
    return summary(report.get("unsaved", [])) + f" {FELL_BEHIND}" * bool(report.get("players_fell_behind"))
