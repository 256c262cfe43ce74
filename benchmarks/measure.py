#!/usr/bin/env python3
"""One run of one case: makes its workload, plays it, and checks it before taking any figure from it."""
import csv
import json
import os
import resource
import shutil
import statistics
import subprocess
import sys
import time
from collections import Counter
from contextlib import nullcontext
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path

import departures
import idle
import rivals
from cases import FAULTS, WINDOW, Case

ROOT = Path(__file__).resolve().parent.parent
STEPS = ["agreed", "computed", "published"]
SHEET_BEFORE_CLOSE_MS = 15_000


class Refused(Exception):
    """The run does not count."""


class Unsupported(Exception):
    """This checkout is too old for the case."""


@dataclass(frozen=True)
class System:
    name: str
    checkout: Path
    binaries: Path

    def has(self, word):
        """Whether its lab knows an option or a fault."""
        return word in subprocess.check_output([self.binaries / "bulkhead-lab", "run", "--help"], text=True)


def execute(command, what, **options):
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, **options)
    if done.returncode != 0:
        raise Refused(f"{what}: {done.stdout[-600:].strip()}")


def acceptance(script, *arguments):
    execute([sys.executable, "-B", ROOT / "verify/oracle" / script, *arguments], script)


def on_freight(command, *arguments):
    """What a command of this checkout prints for `freight`, which the oracle's scripts do not know."""
    words = [ROOT / "target/release/bulkhead", command, ROOT / "examples/freight.bh", *arguments]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def draw_load_board(folder, seed, arguments):
    sizes = {"--rounds": "1", "--auctions": "2000", "--bids": "200", "--members": "40"}
    sizes |= zip(arguments[::2], arguments[1::2])
    on_freight("generate", "--out", folder, "--seed", str(seed), *(f"{name}={size}" for name, size in sizes.items()))


def check_load_board(out):
    expected = on_freight("eval", out / "agreed").splitlines()
    found = (out / "results.jsonl").read_text().splitlines()
    if list(map(json.loads, expected)) != list(map(json.loads, found)):
        raise Refused("the results differ from those of `eval`")


def make_workload(case, seed, scratch, extra_traffic):
    """Cases with the same traffic share one."""
    rule = "lane" if case.rule == "business/score" else case.rule
    arguments = [*case.traffic.split(), *extra_traffic.split()]
    is_real_time = case.option("--window") == "60"
    folder = scratch / "-".join([rule, *arguments, str(is_real_time), str(case.sheet_bids), str(case.is_idle)])
    if not folder.exists():
        if case.is_national:
            acceptance("nation.py", folder, "--seed", str(seed), *arguments)
        elif rule == "freight":
            draw_load_board(folder, seed, arguments)
        else:
            if is_real_time:
                arguments += ["--margin-ms", "100"]
            acceptance("generate.py", folder, "--rule", rule, "--seed", str(seed), *arguments)
        if is_real_time:
            acceptance("realtime.py", folder)
        if case.sheet_bids:
            gather_sheet(folder, case.sheet_bids)
        if case.is_idle:
            idle.postpone_bids(folder, window_ms(folder))
    return folder


def read_rows(path):
    with path.open() as file:
        yield from csv.DictReader(file)


def slot_of(row):
    return row["round"], row["auction"], row["party"], row["slot"]


def window_ms(workload):
    return json.loads((workload / "workload.json").read_text())["window_ms"]


def gather_sheet(workload, bids):
    """Moves so many of the busiest carrier's offers to one moment. None of them is ever amended."""
    rows = list(read_rows(workload / "offers.csv"))
    [(busiest, _)] = Counter(row["party"] for row in rows).most_common(1)
    versions = Counter(slot_of(row) for row in rows)
    chosen = [row for row in rows if row["party"] == busiest and versions[slot_of(row)] == 1][:bids]
    if len(chosen) < bids:
        raise Refused(f"the busiest carrier has only {len(chosen)} bids for its sheet")
    at_ms = window_ms(workload) - SHEET_BEFORE_CLOSE_MS
    for row in chosen:
        row["at_ms"] = at_ms
    with (workload / "offers.csv").open("w", newline="") as file:
        writer = csv.DictWriter(file, list(rows[0]), lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)


def adapt(system, case):
    """The case's options as this system understands them, and notes on how its run then differs."""
    options = case.options
    notes = []
    if case.option("--kernels") and not system.has("--kernels"):
        raise Unsupported("it cannot choose its kernels")
    if "--choose-versions" in options and not system.has("--choose-versions"):
        options = options.replace("--choose-versions", "")
        notes.append("versions given")
    if "--real-quotas" in options and not system.has("--real-quotas"):
        options = options.replace("--real-quotas", "")
        notes.append("no quotas")
    if case.option("--follow") and not system.has("--follow"):
        options = options.replace(f"--follow {case.option('--follow')}", "")
        notes.append("whole listing")
    # The lab learnt to stall and to delay bidders in one change.
    if not system.has("stall"):
        if case.option("--rtt-ms"):
            notes.append("bidders not delayed")
        if "stall:leader@0" in options:
            options = options.replace("stall:leader@0", "mute-leader:leader@-1")
            notes.append("mute leader for stall")
    return options.split(), notes


def measure(system, case, seed, scratch, extra_traffic=""):
    workload = make_workload(case, seed, scratch, extra_traffic)
    program = system.checkout / "examples" / f"{case.rule}.bh"
    if case.options is None:
        return in_the_clear(system.binaries / "bulkhead", program, workload, scratch / "clear.jsonl")

    options, notes = adapt(system, case)
    out = scratch / "out"
    shutil.rmtree(out, ignore_errors=True)
    command = [system.binaries / "bulkhead-lab", "run", program, workload, "--out", out, *options]
    with idle.Meter(out) if case.is_idle else nullcontext() as meter:
        execute(command, "the run failed", env=os.environ | {"BULKHEAD_LOG": "info,bulkhead_worker::shard=debug"})
    report = json.loads((out / "report.json").read_text())
    check(case, options, workload, out, report)

    if report.get("players_fell_behind"):
        notes.append("players fell behind")
    close_us = next(events(out, "closes"))["close_us"]
    figures = {
        "result_ms": round(report["close_to_result_ms"]["p99"]),
        **steps(out, close_us),
        "receipt_ms": round(report["receipt_ms"]["p99"], 1),
        "lag_ms": report.get("player_lag_ms", {}).get("p99"),
        "exchanges": report.get("exchanges"),
        "products_m": round(report["and_gates"] / 1e6, 1),
        "cpu_s": round(report["operator_cpu_s"], 1),
        "idle_cpu_ms": meter.ms_a_second(close_us) if case.is_idle else None,
        "sent_mb": round(report["operator_sent_bytes"] / 1e6),
        "rss_mb": round(report["operator_peak_rss_bytes"] / 1e6),
        "unsaved": report["bids_sent"] - report["bids_saved"],
        "sheet_ms": sheet_wait_ms(out, close_us) if case.sheet_bids else None,
        "notes": notes or None,
    }
    return {name: value for name, value in figures.items() if value is not None}


def check(case, options, workload, out, report):
    oracle = "score_oracle.py" if case.rule == "business/score" else "oracle.py"
    if case.rule == "freight":
        check_load_board(out)
    else:
        acceptance(oracle, out / "agreed", out / "results.jsonl")
    lost = count_lost(case, workload, out / "agreed")
    if lost:
        waits = f"results {report['close_to_result_ms']['p99']:.0f} ms, receipts {report['receipt_ms']['p99']:.0f} ms"
        loss = f"{lost} bids that were due {case.margin_ms} ms before the close were not saved ({waits}, {report['operator_cpu_s']:.0f} CPU-s)"
        raise Refused(f"{loss}. {departures.of_report(report)}")
    if report["crashed"]:
        raise Refused(f"{report['crashed']} crashed")
    liars = {f"operator-{option.removeprefix('lie:')}" for option in options if option.startswith("lie:")}
    if not liars.issuperset(report["named"]):
        raise Refused(f"an honest operator is among those named, {report['named']}")
    if "stall:leader@0" in options:
        logs = [path.read_text() for path in out.glob("disks/*/control.log")]
        if not any("cheated: stalled the view" in log for log in logs):
            raise Refused("no leader stalled the view that ordered the seals")
    for option in options:
        if option.startswith("overload:"):
            logs = out.glob(f"disks/operator-{option.removeprefix('overload:')}/*.log")
            if sum("cheated: overloaded its peers" in path.read_text() for path in logs) < 2:
                raise Refused(f"{option} did not flood from both its control node and a worker")


def count_lost(case, workload, agreed):
    """How many bids that were due in good time are missing from the agreed sets."""
    window_s = case.option("--window")
    last_ms = window_ms(workload)
    if window_s:
        last_ms *= 1 - case.margin_ms / (1000 * float(window_s))
    lost = 0
    for path in workload.glob("*.csv"):
        if path.name == "auctions.csv":
            continue
        saved = {(slot_of(row), row["version"]) for row in read_rows(agreed / path.name)}
        due = (row for row in read_rows(path) if int(row["at_ms"]) <= last_ms)
        lost += sum((slot_of(row), row["version"]) not in saved for row in due)
    return lost


def events(out, name):
    with (out / "history.jsonl").open() as history:
        for line in history:
            if f'"event":"{name}"' in line:
                yield json.loads(line)


def sheet_wait_ms(out, close_us):
    """From when the gathered bids were due until the last of them was saved."""
    due_us = close_us - 1000 * SHEET_BEFORE_CLOSE_MS
    sheets = {event["sheet"] for event in events(out, "placed") if event["due_us"] == due_us}
    saved_us = max(event["at_us"] for event in events(out, "saved") if event["sheet"] in sheets)
    return round((saved_us - due_us) / 1000)


def steps(out, close_us):
    """How long after the first round's close the first worker took each step."""
    lines = sorted(line for log in out.glob("disks/*/worker-*.log") for line in log.read_text().splitlines())
    waits = {}
    for step in STEPS:
        first = next((line for line in lines if f": {step} shard=" in line), None)
        if first:
            time_s = datetime.fromisoformat(f"{first[:26]}+00:00").timestamp()
            waits[f"{step}_ms"] = round(1000 * time_s - close_us / 1000)
    return waits


def in_the_clear(bulkhead, program, workload, results):
    """The central program, reading its workload included."""
    before = resource.getrusage(resource.RUSAGE_CHILDREN)
    start = time.monotonic()
    with results.open("w") as file:
        subprocess.run([bulkhead, "eval", program, workload], check=True, stdout=file)
    figures = rivals.figures_since(before, start)
    acceptance("oracle.py", workload, results)
    return figures


def main():
    """measure.py WORKLOAD OUT [MARGIN_MS] checks a run with windows of 60 s that was made by other means, as machines.sh makes them."""
    workload, out = map(Path, sys.argv[1:3])
    margin_ms = int(sys.argv[3]) if len(sys.argv) > 3 else 250
    report = json.loads((out / "report.json").read_text())
    case = Case(json.loads((workload / "workload.json").read_text())["program"], WINDOW, margin_ms=margin_ms)
    try:
        # The two that machines.sh may have told to lie.
        check(case, FAULTS["lying"].split(), workload, out, report)
    except Refused as reason:
        sys.exit(f"REFUSED: {reason}")
    print(departures.of_report(report))
    waits = []
    for number, figures in enumerate(report["rounds"]):
        waits.append(figures["close_to_result_ms"]["p99"])
        print(f"round {number}: result_ms={waits[-1]:g} receipt_ms={figures['receipt_ms']['p99']:g} saved={figures['bids_saved']}")
    if len(waits) > 1:
        print(f"after the first round: median result_ms={statistics.median(waits[1:]):g}, worst {max(waits[1:]):g}")
    print(f"counts: result_ms={report['close_to_result_ms']['p99']:g} receipt_ms={report['receipt_ms']['p99']:g}")


if __name__ == "__main__":
    main()
