#!/usr/bin/env python3
"""Trades freight by the clock with every feature at once, while the operators suffer one trouble after another, and checks what the parties were told.

Operators have spares, and each its own disk, clock and network, so it needs root. The seed picks the rule, up to two cheaters and the troubles,
but not the processes' timing. The checks read only storm.jsonl, and are then shown to catch errors that are planted in it.
Exits with 1 if a promise is broken, and with 3 if a timely request was refused or rounds waited for a person. The folder then stays.
"""

import argparse
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import logbook
from exchange import PATIENCE_S, until
from folders import Folder, add_folder, with_an_account
from judging import judge
from operators import EVERYONE, Operators, mishaps
from planting import uncaught
from traders import Carrier, Floor, Shipper, StandingCarrier, Trader, accept_any_successor, keep_order
from troubles import Troubles, come_late, harm_folders

CHEATS = "lie omit silent two-faced bad-leader double-seal early-seal favour fickle forge late-seal mute-leader replay slander sore-loser".split()
CHEATS += "false-outage false-listing stingy false-extracts false-terms deny false-bars".split()


def recruit(floor: Floor) -> list[Trader]:
    operators = floor.operators
    accounts = [with_an_account(operators, role, serial) for serial, role in enumerate(["shipper"] * 2 + ["carrier"] * 4)]
    for party in accounts:
        add_folder(operators, party, f"{party.name}-phone")
    shippers = accounts[:2] + operators.admit(["shipper-0"])
    carriers = accounts[2:] + operators.admit([f"carrier-{number}" for number in range(12)])
    floor.carriers = [party.name for party in carriers]
    for party in shippers + carriers:
        for folder in party.folders:
            folder.status()
    standing = [carriers.pop(0), carriers.pop()]
    return [*(Shipper(floor, it) for it in shippers), *(Carrier(floor, it) for it in carriers), *(StandingCarrier(floor, it) for it in standing)]


def settled_sheets(folder: Folder, number: int) -> logbook.Line | None:
    """Those of another device are pending while the folder takes them back."""
    sheets = folder.get(f"rounds/{number}/sheets")
    return None if sheets is None or any(it["status"] == "pending" for it in sheets) else {"sheets": sheets}


def note_folder(operators: Operators, last_round: int, folder: Folder) -> None:
    """All that it says in the end."""
    note = partial(operators.logbook.note, party=folder.party.name, folder=folder.name)
    note_lists(operators, last_round, folder)
    for number in range(1, last_round + 1):
        note("results", round=number, stages=until(f"{folder.name} has round {number}", partial(folder.get, f"rounds/{number}/results")))
        note("sheets", round=number, **until(f"{folder.name} has settled round {number}", partial(settled_sheets, folder, number)))


def note_lists(operators: Operators, last_round: int, folder: Folder) -> None:
    note = partial(operators.logbook.note, party=folder.party.name, folder=folder.name)
    until(f"{folder.name} has all its awards", lambda: (it := folder.status())["has_all_awards"] and it["latest_results"]["round"] > last_round)
    accept_any_successor(folder)
    events: list[logbook.Line] = []
    # A page is empty too while the folder still reads the rounds that come next.
    while (last := events[-1]["id"] if events else 0) < folder.status()["latest_event"]:
        events += until(f"{folder.name} has the events after {last}", partial(folder.get, f"events?after={last}"))
    awards, loads, standing_bids = (folder.get(path) for path in ("awards", "loads", "standing-bids"))
    note("view", version=folder.status()["deployment"], awards=awards, events=events, loads=loads["loads"], standing_bids=standing_bids)
    for award in awards[:: len(awards) // 2 + 1]:
        proof = operators.folder / f"{folder.name}.proof"
        proof.write_text(json.dumps(until(f"{folder.name} proves award {award['id']}", partial(folder.get, f"awards/{award['id']}/proof"))))
        note("proof", price=award["outputs"]["price"], said=operators.run("verify", proof, may_fail=True))


def note_the_record(operators: Operators, last_round: int) -> None:
    record = operators.folder / "record"
    key = operators.machines.home(operators.honest[0]) / "identity.key"
    operators.run("audit", "--live", key, *operators.address(), "--out", record)
    for number in range(1, last_round + 1):
        results, sheets = (
            [json.loads(line) | {"encoded": None} for file in sorted(record.glob(f"d*-r{number}-*/{name}.jsonl")) for line in file.read_text().splitlines()]
            for name in ("results", "sheets")
        )
        version = operators.observer.get(f"rounds/{number}/program")["deployment"]
        operators.logbook.note("record", round=number, version=version, results=results, sheets=[it["sheet"] for it in sheets])
    operators.logbook.note("named", operators=sorted({operator for status in operators.statuses() for operator in status["named"]}))


def note_the_end(operators: Operators, folders: list[Folder], latecomers: list[Folder]) -> None:
    """Once every load has had its last round."""
    last_round = operators.window()["round"] + 6
    while operators.window()["round"] <= last_round + 1:
        operators.run("admin", "close", operators.market)
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(partial(note_folder, operators, last_round), folders))
    for folder in latecomers:
        folder.start()
        note_lists(operators, last_round, folder)
        folder.kill()
    note_the_record(operators, last_round)
    operators.machines.terminate(operators.honest)


def play(operators: Operators, arguments: argparse.Namespace) -> None:
    floor = Floor(operators, arguments.seed)

    def in_the_background(task: Callable[[], None]) -> threading.Thread:
        def guarded() -> None:
            try:
                task()
            except Exception:
                floor.note("failure", what=traceback.format_exc())

        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        return thread

    operators.start()
    traders = recruit(floor)
    parties = [trader.party for trader in traders]
    operators.schedule()
    harmed = [party for party in parties if party.recovery_code or party.name in ("shipper-0", "carrier-0")]
    tasks: list[Callable[[], None]] = [*(trader.trade for trader in traders), partial(keep_order, floor), partial(harm_folders, floor, harmed)]
    latecomers: list[Folder] = []
    tasks.append(partial(come_late, floor, next(party for party in parties if party.name == "shipper-0"), latecomers))
    threads = list(map(in_the_background, tasks))
    troubles = Troubles(floor)
    chosen = [it for it in troubles.all() if not arguments.only or it.__name__ in arguments.only]
    try:
        troubles.recover()
        if arguments.next:
            troubles.upgrade(arguments.next.resolve())
        for trouble in troubles.random.sample(chosen, len(chosen)):
            troubles.play(trouble)
    finally:
        floor.is_over.set()
    for thread in threads:
        thread.join(PATIENCE_S)
    note_the_end(operators, [folder for party in parties for folder in party.folders], latecomers)


def record(folder: Path, arguments: argparse.Namespace) -> None:
    chance = random.Random(arguments.seed)
    market = chance.choice(["freight", "freight_confirmed"])
    kinds = chance.choices(CHEATS, k=chance.choice([0, 1, 2, 2])) if arguments.cheats is None else arguments.cheats
    cheats = dict(zip(chance.sample(EVERYONE, len(kinds)), kinds, strict=True))
    print(f"seed {arguments.seed} runs {market} in {folder}, with the cheaters {cheats}", flush=True)
    operators = Operators(arguments.bin.resolve(), folder, market, arguments.period, cheats)
    try:
        play(operators, arguments)
    except Exception:
        operators.logbook.note("failure", what=traceback.format_exc())
        (folder / "status.txt").write_text(operators.machines.attempt("status")[1])
        time.sleep(arguments.linger)
    finally:
        operators.stop()
    for breach in operators.machines.breaches:
        operators.logbook.note("failure", what=breach)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=Path("target/release"), help="the folder with `bulkhead` and `bulkhead-lab`")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--period", type=int, default=8, help="the seconds between closes")
    parser.add_argument("--cheats", nargs="*", metavar="KIND", help="these cheaters, in the place of the seed's")
    parser.add_argument("--only", nargs="+", metavar="TROUBLE", help="only these of troubles.py")
    parser.add_argument("--next", type=Path, metavar="DIR", help="first upgrade one operator at a time to this build")
    parser.add_argument("--linger", type=int, default=0, metavar="SECONDS", help="keep a cluster that is stuck running, to look at it")
    parser.add_argument("--judge", type=Path, metavar="DIR", help="run nothing, and check the folder of an earlier run")
    arguments = parser.parse_args()
    folder = arguments.judge
    if not folder:
        mishaps.enter_namespaces()
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        record(folder := Path(tempfile.mkdtemp(prefix=f"storm-{arguments.seed}-")), arguments)
    lines = logbook.read(folder / "storm.jsonl")
    verdict = judge(lines)
    print(verdict.summary, *verdict.breaches[:30], *verdict.slow[:30], sep="\n  ")
    if verdict.breaches:
        print(f"BROKEN: {len(verdict.breaches)} breaches")
        return 1
    if missed := list(uncaught(lines)):
        print("BROKEN: the checks miss these planted errors:", *missed, sep="\n  ")
        return 1
    print("SLOW" if verdict.slow else "ok")
    if not verdict.slow and not arguments.judge:
        shutil.rmtree(folder)
    return 3 if verdict.slow else 0


if __name__ == "__main__":
    sys.exit(main())
