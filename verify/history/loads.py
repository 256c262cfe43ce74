#!/usr/bin/env python3
"""Has shippers add and cancel loads while their agents are killed, put back on backups, and run beside their own copies.

A load's miles are its reference, so the carrier's results show which loads were awarded, whatever a shipper believes.
Every state that any folder has shown is held against those, and so is all that each folder says in the end. Shippers send
old orders again, as one would whose backup has forgotten them. One is switched off as soon as its loads are saved.
Exits with 1 if a promise is broken, and then keeps its folder.
"""
import itertools
import json
import random
import shutil
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from agents import OPERATORS, PATIENCE_S, SAVED, Events, Site, nodes, of_kind, site_parser
from faults import ROOT

WORKERS = 2
PERIOD_S = 3
LAST_ROUND = 40
CARRIER = "carrier-0"
SHIPPERS = LEFT_ALONE, KILLED, AWAY, RESTORED, COPIED = [f"shipper-{number}" for number in range(5)]
SWITCHED_OFF = "shipper-5"
COPY = f"{COPIED}-copy"
WITHOUT_AWARD = {"cancelled", "expired"}
ENDS = {"awarded", "refused", *WITHOUT_AWARD}
FOLDERS = [*SHIPPERS, COPY, SWITCHED_OFF]


def reserve_of(reference: int) -> int:
    """The carrier has no rival, so this is also the price, and shows whose terms a run has had."""
    return 2_000 + reference


def party_of(folder: str) -> str:
    return folder.removesuffix("-copy")


def open_round(site: Site) -> int:
    return int(site.window(CARRIER, 0)["round"])


def look(site: Site, folder: str) -> Events:
    loads = site.loads(folder)
    if loads is not None:
        site.note("states", folder=folder, states=[[int(load["reference"]), load["state"]] for load in loads])
    return loads or []


def add(site: Site, folder: str, reference: int, span: str) -> None:
    order = {"reference": reference, "parameters": {"miles": reference}, "inputs": {"terms": {"reserve": reserve_of(reference), "max_transit": 40}}}
    code, answer = site.ask(folder, "POST", f"loads?unusual=true&{span}", [order])
    site.note("add", folder=folder, reference=reference, end=span, code=code, answer=answer)


def ship(site: Site, folder: str, references: Iterator[int], orders: list[tuple[int, str]], rng: random.Random) -> None:
    """`orders` are those of all the party's folders. The owner never says that it means to tender one again."""
    while (round_ := open_round(site)) < LAST_ROUND:
        if round_ < LAST_ROUND - 14:
            expires = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + PERIOD_S * rng.uniform(2, 9)))
            end = rng.choice([f"expires={expires}", f"last_round={round_ + rng.randint(2, 9)}"])
            orders.append(order := (next(references), f"{end}&every={rng.randint(1, 2)}"))
            add(site, folder, *order)
            if rng.random() < 0.3:
                add(site, folder, *rng.choice(orders[-40:]))
        for load in look(site, folder):
            reference = load["reference"]
            if load["state"] in ("waiting", "open") and rng.random() < 0.03:
                site.note("cancel", folder=folder, reference=reference, code=site.ask(folder, "DELETE", f"loads/{reference}")[0])
        time.sleep(rng.uniform(0.1, 0.5))


def ship_and_leave(site: Site, references: Iterator[int]) -> None:
    site.window(SWITCHED_OFF, 0)
    for wait in range(2, 22):
        add(site, SWITCHED_OFF, next(references), f"first_round={open_round(site) + wait}&last_round={LAST_ROUND - 2}&every=1")
    stop(site, SWITCHED_OFF)


def look_at_the_end(site: Site, folder: str) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while {load["state"] for load in look(site, folder) or [{"state": None}]} - ENDS and time.monotonic() < deadline:
        time.sleep(1)


def bid(site: Site, rng: random.Random) -> None:
    for round_ in range(1, LAST_ROUND + 1):
        site.window(CARRIER, round_)
        time.sleep(PERIOD_S / 4)
        listing = site.until(CARRIER, f"rounds/{round_}/auctions")
        offer = {"linehaul": 900, "fuel": 0, "transit": 1}
        if bids := [{"auction": it["auction"], "value": offer} for it in listing if rng.random() < 0.3]:
            site.ask(CARRIER, "POST", f"rounds/{round_}/bids/offers", bids)


def stop(site: Site, folder: str) -> None:
    site.processes[folder].kill()
    site.processes[folder].wait()


def copy(site: Site, source: str, target: str) -> None:
    site.note("fault", kind="copy", names=[source, target])
    shutil.rmtree(site.folder / target, ignore_errors=True)
    shutil.copytree(site.folder / source, site.folder / target, ignore=shutil.ignore_patterns("agent.sock"))


def harm_agents(site: Site, rng: random.Random) -> None:
    backups: list[str] = []
    while open_round(site) < LAST_ROUND - 4:
        site.strike(rng.uniform(0.3, PERIOD_S), "kill", [KILLED], 0)
        stop(site, RESTORED)
        backups.append(f"backup-{len(backups)}")
        copy(site, RESTORED, backups[-1])
        # A newer backup may follow an older one that has run meanwhile.
        if rng.random() < 0.4:
            copy(site, rng.choice(backups[-10:]), RESTORED)
        site.start(RESTORED)
        if rng.random() < 0.25:
            pair = rng.sample([COPIED, COPY], 2)
            for folder in pair:
                stop(site, folder)
            copy(site, *pair)
            for folder in pair:
                site.start(folder)


def harm_nodes(site: Site, rng: random.Random) -> None:
    for round_ in range(4, LAST_ROUND - 8, 5):
        left_s = (site.window(CARRIER, round_)["closes_in_ms"] or 0) / 1_000
        struck = nodes(*rng.sample(OPERATORS, rng.choice([1, 3, 7])), workers=WORKERS)
        site.strike(left_s + rng.uniform(-0.3, 0.2), rng.choice(["kill", "pause"]), struck, rng.uniform(0.5, 2 * PERIOD_S))


def record(site: Site, seed: int) -> None:
    with ThreadPoolExecutor(len(FOLDERS) + 3) as pool:
        try:
            site.found(WORKERS)
            site.bulkhead("admin", "deploy", ROOT / "examples/lane.bh", "--shards", WORKERS, "--period", PERIOD_S)
            for party in [CARRIER, *SHIPPERS, SWITCHED_OFF]:
                key = site.bulkhead("bidder", party, "init", "--cluster", "cluster.toml", "--deployment", "lane")
                site.bulkhead("admin", "admit", "lane", f"{party}={key}", *["--postings", 200] * (party != CARRIER))
            copy(site, COPIED, COPY)
            for folder in [CARRIER, *FOLDERS]:
                site.start(folder)
            references = itertools.count(1)
            orders: dict[str, list[tuple[int, str]]] = defaultdict(list)
            tasks = [pool.submit(ship, site, it, references, orders[party_of(it)], random.Random(f"{seed} {it}")) for it in [*SHIPPERS, COPY]]
            tasks.append(pool.submit(ship_and_leave, site, references))
            tasks += [pool.submit(task, site, random.Random(f"{seed} {task.__name__}")) for task in (bid, harm_agents, harm_nodes)]
            site.window(CARRIER, 10)
            site.strike(0, "pause", [AWAY], 7 * PERIOD_S)
            for task in tasks:
                task.result()
            for round_ in range(1, LAST_ROUND + 1):
                for result in site.until(CARRIER, f"rounds/{round_}/results", bool)[0]["auctions"]:
                    if result["public"]["winner"]:
                        site.note("award", round=round_, reference=result["parameters"]["miles"], price=result["private"]["price"])
            site.start(SWITCHED_OFF)
            for folder in FOLDERS:
                look_at_the_end(site, folder)
            done = site.audit(CARRIER)
            site.note("audit", code=done.returncode, said=done.stdout + done.stderr)
        finally:
            site.down()
            (site.folder / "agents.jsonl").write_text("".join(json.dumps(event) + "\n" for event in site.events))


def shown_states(events: Events) -> dict[int, set[str]]:
    shown = defaultdict(set)
    for event in of_kind(events, "states"):
        for reference, state in event["states"]:
            shown[reference].add(state)
    return shown


def breaches(events: Events) -> Iterator[str]:
    awards = Counter(event["reference"] for event in of_kind(events, "award"))
    yield from (f"load {reference} was awarded {count} times" for reference, count in awards.items() if count > 1)
    shown = shown_states(events)
    for reference, states in shown.items():
        if states & (WITHOUT_AWARD if awards[reference] else {"awarded"}):
            yield f"load {reference} has {awards[reference]} awards, and was called {sorted(states)}"
        if states & {"unknown", "ran"}:
            yield f"load {reference} was called {sorted(states)}, though the records have every listing"
    last = {event["folder"]: dict(event["states"]) for event in of_kind(events, "states")}
    for event in of_kind(events, "add"):
        state = last[event["folder"]].get(event["reference"])
        if event["code"] == SAVED and (state not in ENDS or (state == "awarded") != bool(awards[event["reference"]])):
            yield f"load {event['reference']} of {event['folder']} ended as {state}, with {awards[event['reference']]} awards"
    if last[COPIED] != last[COPY]:
        yield f"two folders of one shipper differ in {last[COPIED].items() ^ last[COPY].items()}"
    yield from (f"{event} was under other terms" for event in of_kind(events, "award") if event["price"] != reserve_of(event["reference"]))
    yield from (f"the audit failed: {event['said']}" for event in of_kind(events, "audit") if event["code"])
    if "awarded" not in last[SWITCHED_OFF].values():
        yield "no load was awarded while its shipper's machine was off"
    for state in {"awarded", *WITHOUT_AWARD}.difference(*shown.values()):
        yield f"the run shows too little, since no load was {state}"


def main() -> int:
    parser = site_parser(__doc__, 17500)
    parser.add_argument("--seed", type=int, default=0, help="draws the requests and the faults")
    options = parser.parse_args()
    site = Site(Path(tempfile.mkdtemp(prefix="bulkhead-loads-")), options)
    print(f"recording in {site.folder}", flush=True)
    record(site, options.seed)
    found = list(breaches(site.events))
    shown = shown_states(site.events)
    counts = Counter(state for states in shown.values() for state in states - {"waiting", "open"})
    summary = ", ".join(f"{count} {state}" for state, count in sorted(counts.items()))
    print("BROKEN" if found else "ok    ", f"loads: of {len(shown)}, {summary}", *(f"\n    {breach}" for breach in found))
    if not found:
        shutil.rmtree(site.folder)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
