#!/usr/bin/env python3
"""Has agents trade tally.bh while the number of shards changes, spares take over and a device is removed.

Every operator has two workers and a spare. Around each close, a seed picks workers to kill, pause or wipe, alone and
in pairs. Shippers post, change and withdraw loads, and carriers amend their bids, right through each close. One carrier
borrows its sheets, one sleeps through a change of shards, one has two processes, and one is an account whose phone is
removed in a rush. No value is sent twice, so a result shows which request stood. The checks read only changes.jsonl.
Exits with 1 if a promise is broken, and then keeps its folder.
"""
import copy
import itertools
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from agents import OPERATORS, PATIENCE_S, REFUSED, SAVED, WORKERS, Events, Json, Rule, Site, nodes, of_kind, site_parser

# Seconds from the close, kind, processes, and seconds that it lasts.
Fault = tuple[float, str, list[str], float]

RULE = Path(__file__).resolve().with_name("tally.bh")
NAME = "tally"
NEW = ["--cluster", "cluster.toml", "--deployment", NAME]
QUOTA = ["--sheets", 500, "--bids", 500]
BORROWED_SHEETS = ["--sheets", 1, "--bids", 500, "--borrow", "yes"]
PERIOD_S = 14
SHIPPERS = [f"shipper-{number}" for number in range(4)]
LANES = 5
# Each carrier's folder, with its field in the rule's output.
CARRIERS = {"carrier-1": "steady", "carrier-2": "away", "carrier-3": "twin", "twin": "twin", "office": "account", "phone": "account"}
PARTIES = {"steady": "carrier-1", "away": "carrier-2", "twin": "carrier-3", "account": "carrier-100000"}
# What is asked for in rounds 1, 2 and so on. The rule starts with one shard, and a change holds two rounds later.
SHARDS = [3, 2, 4, 1, 3]
LAST_ROUND = len(SHARDS) + 2
ROUNDS = range(1, LAST_ROUND + 1)
REMOVAL_ROUND = 3
# A spare takes over after 6 s at most.
LONG_S = 8
VALUES = itertools.count(1)


def found(site: Site) -> str:
    """Returns the account's recovery code."""
    site.found(WORKERS, spares=1)
    site.bulkhead("admin", "deploy", RULE, "--shards", 1, "--memory", "1GiB", "--disk", "100GiB")
    for party in *SHIPPERS, "carrier-1", "carrier-2", "carrier-3":
        quota = BORROWED_SHEETS if party == "carrier-1" else QUOTA + ["--postings", 200] * (party in SHIPPERS)
        site.bulkhead("admin", "admit", NAME, f"{party}={site.bulkhead('bidder', party, 'init', *NEW)}", *quota)
    shutil.copytree(site.folder / "carrier-3", site.folder / "twin")
    site.bulkhead("admin", "registrar", NAME, site.bulkhead("bidder", "desk", "init", *NEW), "carrier=1", *QUOTA)
    code = site.bulkhead("account", "phone", "apply", *NEW, "--role", "carrier", "--device", "phone", "--company", "Ortiz")
    site.bulkhead("registrar", "desk", "accept", "phone/application.txt")
    site.bulkhead("bidder", "phone", "--round", 0, "sheets")
    shutil.copytree(site.folder / "phone", site.folder / "thief")
    as_owner(site, code, "owner", "add-device", "owner", *NEW)
    as_owner(site, code, "office", "add-device", "office", *NEW)
    for party in *SHIPPERS, *CARRIERS:
        site.start(party)
    site.bulkhead("admin", "schedule", NAME, "--period", PERIOD_S)
    return code


def as_owner(site: Site, code: str, *words: str) -> str:
    command = [site.options.bin / "bulkhead", "account", *words]
    done = subprocess.run(command, cwd=site.folder, input=code, capture_output=True, text=True, timeout=2 * PATIENCE_S)
    if done.returncode != 0:
        raise RuntimeError(f"bulkhead account {words[:2]}: {done.stderr}")
    return done.stdout


def write(site: Site, party: str, slot: list[Json], value: int, body: Json) -> None:
    """A slot is a round, a party, and a lane or an auction. A value of 0 is a withdrawal."""
    start_us = time.time_ns() // 1_000
    round_, _, place = slot
    if party in SHIPPERS:
        code, answer = site.post(party, round_, f"{round_}-{place}", body if value else None)
    else:
        code, answer = site.ask(party, "PUT" if value else "DELETE", f"rounds/{round_}/bids/offers/{place}/0", body if value else None)
    site.note("write", party=party, slot=slot, value=value, start_us=start_us, code=code, answer=answer)


def draw_value(rng: random.Random) -> int:
    """Its high part is random, so that any carrier may win."""
    return rng.randrange(100) * 100_000 + next(VALUES) if rng.random() < 0.8 else 0


def post_loads(site: Site, party: str) -> None:
    rng = random.Random(f"{site.options.seed} {party}")
    while (round_ := site.until(party, "status", lambda status: status["posting_round"])["posting_round"]) <= LAST_ROUND:
        lane, value = rng.randrange(LANES), draw_value(rng)
        body = {"parameters": {"lane": lane, "miles": value}, "inputs": {"terms": {"reserve": value}}}
        write(site, party, [round_, party, lane], value, body)
        time.sleep(rng.uniform(0.05, 0.4))


def place_bids(site: Site, party: str) -> None:
    """It goes by a shipper's calendar, so an agent that has slept is asked for a round of which it has not heard."""
    rng = random.Random(f"{site.options.seed} {party}")
    while (round_ := site.window(SHIPPERS[0], 1)["round"]) <= LAST_ROUND:
        code, listing = site.ask(SHIPPERS[0], "GET", f"rounds/{round_}/auctions")
        if code == 200 and listing:
            auction, value = rng.randrange(len(listing)), draw_value(rng)
            write(site, party, [round_, CARRIERS[party], auction], value, {"price": value})
        time.sleep(rng.uniform(0.02, 0.3))


def draw_faults(rng: random.Random, honest: list[int]) -> list[Fault]:
    """Only the first honest operator loses disks, and only when its spare has had the time to take over."""
    if rng.random() < 0.15:
        return [(rng.uniform(-0.5, 1), "kill", nodes(*OPERATORS), 1)]
    faults: list[Fault] = []
    for operator in rng.sample(honest, rng.randint(2, 5)):
        one, other = (f"{operator}.{worker}" for worker in rng.sample(range(WORKERS), 2))
        at_s = rng.choice([rng.uniform(-4, 0), rng.uniform(-0.3, 0.5)])
        choices: list[list[Fault]] = [
            [(at_s, "wipe" if operator == honest[0] else "kill", [one], LONG_S)],
            [(at_s, "pause", [one], LONG_S)],
            [(at_s, "kill", [one], LONG_S), (at_s + rng.choice([0, 3.1, 6.1]), "kill", [other], 1)],
            [(at_s - 1.5, "pause", [other], rng.uniform(0.8, 2)), (at_s, "kill", [one], LONG_S)],
            [(at_s, "pause", [one], LONG_S), (at_s + rng.uniform(0, 4), "kill", [f"{operator}.control"], 1)],
        ]
        faults += rng.choice(choices)
    return faults


def remove_the_phone(site: Site, code: str, delay_s: float) -> None:
    time.sleep(max(delay_s, 0))
    site.note("removed", said=as_owner(site, code, "owner", "remove-device", "phone"))
    try_a_stolen_copy(site, site.window(SHIPPERS[0], 1)["round"], "bid", "offers", 0, json.dumps({"price": next(VALUES)}))


def deal_changes(site: Site, pool: ThreadPoolExecutor, code: str) -> None:
    rng = random.Random(site.options.seed)
    honest = [operator for operator in OPERATORS if str(operator) not in dict(site.options.cheat)]
    lasting = []
    for round_ in ROUNDS:
        site.window(SHIPPERS[0], round_)
        if round_ <= len(SHARDS):
            site.note("shards", said=site.bulkhead("admin", "shards", NAME, SHARDS[round_ - 1]))
        window = site.window(SHIPPERS[0], round_)
        if window["round"] > round_:
            continue
        left_s = (window["closes_in_ms"] or 0) / 1_000
        if round_ == 1:
            lasting.append(pool.submit(site.strike, left_s - 1, rng.choice(["pause", "kill"]), ["carrier-2"], 3 * PERIOD_S))
        if round_ >= REMOVAL_ROUND and len(lasting) < 2:
            lasting.append(pool.submit(remove_the_phone, site, code, left_s - rng.uniform(0, 2)))
        faults = draw_faults(rng, honest)
        for strike in [pool.submit(site.strike, left_s + at_s, kind, names, lasts_s) for at_s, kind, names, lasts_s in faults]:
            strike.result()
    for task in lasting:
        task.result()


def read_back(site: Site, party: str) -> None:
    for round_ in ROUNDS:
        for results in site.until(party, f"rounds/{round_}/results", bool):
            site.note("results", party=party, **results)
            for result in [result for result in results["auctions"] if result["private"]][:1]:
                path = site.folder / f"{party}-{round_}.json"
                path.write_text(json.dumps(site.until(party, f"rounds/{round_}/proofs/{result['auction']}/award")))
                code = site.run("verify", path, "--cluster", "cluster.toml").returncode
                site.note("proof", party=party, code=code, read=result["private"], proves=json.loads(path.read_text())["proves"])


def try_a_stolen_copy(site: Site, round_: int, *words: object) -> None:
    """The phone's own agent ends once it hears of the removal. This copy never has."""
    shutil.copytree(site.folder / "thief", site.folder / "copy")
    done = site.run("bidder", "copy", "--patience", PERIOD_S, "--round", round_, *words)
    site.note("theft", code=done.returncode, printed=done.stdout, said=done.stderr)
    shutil.rmtree(site.folder / "copy")


def record(site: Site) -> None:
    with ThreadPoolExecutor(48) as pool:
        try:
            code = found(site)
            tasks = [pool.submit(post_loads, site, party) for party in SHIPPERS]
            tasks += [pool.submit(place_bids, site, party) for party in CARRIERS]
            deal_changes(site, pool, code)
            for task in tasks:
                task.result()
            for task in [pool.submit(read_back, site, party) for party in [*SHIPPERS, *CARRIERS] if party != "phone"]:
                task.result()
            try_a_stolen_copy(site, LAST_ROUND, "results")
            done = site.audit("carrier-1")
            site.note("audit", code=done.returncode, said=done.stdout + done.stderr)
            site.note("ended", names=[name for name, process in site.processes.items() if process.poll() is not None])
        finally:
            site.down()
            logs = "".join(log.read_text() for log in site.folder.glob("?.?.log"))
            site.note("takeovers", count=logs.count("mirror-inherited"))
            (site.folder / "changes.jsonl").write_text("".join(json.dumps(event) + "\n" for event in site.events))


def may_stand(events: Events) -> dict[tuple[Json, ...], set[int]]:
    """By slot, the values of the requests that were not refused, and had not ended when a saved one began."""
    removed_us = min(event["at_us"] for event in of_kind(events, "removed"))
    writes = defaultdict(list)
    for event in of_kind(events, "write"):
        if event["code"] not in REFUSED and not (event["party"] == "phone" and event["start_us"] > removed_us):
            writes[tuple(event["slot"])].append(event)
    values: dict[tuple[Json, ...], set[int]] = defaultdict(lambda: {0})
    for slot, own in writes.items():
        last_us = max((each["start_us"] for each in own if each["code"] == SAVED), default=0)
        values[slot] = {each["value"] for each in own if each["at_us"] > last_us} | (set() if last_us else {0})
    return values


def shippers_results(events: Events) -> dict[tuple[int, int], Json]:
    """By round and auction, what its own shipper read."""
    return {
        (event["round"], result["auction"]): result
        for event in of_kind(events, "results")
        for result in event["auctions"]
        if result["parameters"]["shipper"] == event["party"]
    }


def the_last_saved_request_stands(events: Events) -> Iterator[str]:
    allowed = may_stand(events)
    stood = {}
    for (round_, auction), result in shippers_results(events).items():
        parameters, counted = result["parameters"], result["private"]["counted"]
        stood[round_, parameters["shipper"], parameters["lane"]] = parameters["miles"]
        stood |= {(round_, field, auction): counted[field] for field in PARTIES}
        if counted["reserve"] != parameters["miles"]:
            yield f"auction {auction} of round {round_} has {parameters}, and the terms {counted['reserve']}"
    for slot in stood.keys() | allowed.keys():
        if stood.get(slot, 0) not in allowed[slot]:
            yield f"{stood.get(slot, 0)} stood in {slot}, and not one of {allowed[slot]}"


def state_and_groups_add_up(events: Events) -> Iterator[str]:
    totals: Counter[tuple[str, int]] = Counter()
    groups: Counter[tuple[int, str]] = Counter()
    results = sorted(shippers_results(events).items())
    for (round_, _), result in results:
        shipper, lane, counted = result["parameters"]["shipper"], result["parameters"]["lane"], result["private"]["counted"]
        added = sum(counted[field] for field in ["reserve", *PARTIES])
        totals[shipper, lane] += added
        groups[round_, shipper] += added
        if counted["total"] != totals[shipper, lane]:
            yield f"lane {lane} of {shipper} has {counted['total']} in round {round_}, and not {totals[shipper, lane]}"
    for (round_, auction), result in results:
        if result["private"]["counted"]["group_sum"] != groups[round_, result["parameters"]["shipper"]]:
            yield f"auction {auction} of round {round_} was not cleared with just its group"


def carriers_read_the_same(events: Events) -> Iterator[str]:
    """Each has the result of every auction in which its bid counted, and only the winner has the price."""
    truth = shippers_results(events)
    for event in of_kind(events, "results"):
        party, field = event["party"], CARRIERS.get(event["party"])
        heard = {result["auction"]: result for result in event["auctions"]}
        for auction in heard.keys() | {auction for round_, auction in truth if round_ == event["round"]}:
            counted = truth[event["round"], auction]["private"]["counted"]
            price, best = min(((counted[each], each) for each in PARTIES if counted[each]), default=(0, ""))
            if result := heard.get(auction):
                is_right = result["public"] == {"winner": PARTIES.get(best)} and not result["named"]
                if not is_right or field and (result["private"] or None) != ({"price": price} if field == best else None):
                    yield f"{party} read {result} in round {event['round']}, on {counted}"
            elif field and counted[field]:
                yield f"{party} has no result for auction {auction} of round {event['round']}"


def a_removed_device_gets_nothing(events: Events) -> Iterator[str]:
    removed_us = min(event["at_us"] for event in of_kind(events, "removed"))
    for event in of_kind(events, "write"):
        if event["party"] == "phone" and event["code"] == SAVED and event["start_us"] > removed_us:
            yield f"the phone saved {event}"
    for event in of_kind(events, "theft"):
        if event["code"] == 0 or "price" in event["printed"]:
            yield f"a copy of the phone got {event}"


def no_quota_runs_out(events: Events) -> Iterator[str]:
    """No party sends half of its quota of bids, though some have two processes."""
    yield from (f"{event} was within its quota" for event in of_kind(events, "write") if "quota" in str(event["answer"]))


def outputs_are_proved(events: Events) -> Iterator[str]:
    for proof in of_kind(events, "proof"):
        if proof["code"] or proof["proves"]["private"] != proof["read"]:
            yield f"{proof['party']} cannot prove {proof['read']}"


def all_goes_on(events: Events) -> Iterator[str]:
    """No other process ends, all others save something in the last two rounds, a round has one head, and the audit passes."""
    yield from (f"these ended: {event['names']}" for event in of_kind(events, "ended") if set(event["names"]) - {"phone"})
    yield from (f"the audit failed: {event['said']}" for event in of_kind(events, "audit") if event["code"])
    active = {each["party"] for each in of_kind(events, "write") if each["code"] == SAVED and each["slot"][0] >= LAST_ROUND - 1}
    yield from (f"{party} saved nothing at the end" for party in {*SHIPPERS, *CARRIERS} - active - {"phone"})
    heads = {(event["round"], event["proof"]["head"]) for event in of_kind(events, "results")}
    if sorted(round_ for round_, _ in heads) != list(ROUNDS):
        yield f"the heads are {sorted(heads)}"


def invent_a_request(events: Events, party: str) -> None:
    saved = next(event for event in of_kind(events, "write") if event["party"] == party)
    events.append(saved | {"code": SAVED, "value": -1, "start_us": events[-1]["at_us"], "at_us": events[-1]["at_us"] + 1})


def first_result(events: Events) -> Json:
    return next(iter(shippers_results(events).values()))


# Each rule, with changes to the record that must break it.
RULES: dict[Rule, list[Callable[[Events], object]]] = {
    the_last_saved_request_stands: [
        lambda events: invent_a_request(events, "twin"),
        lambda events: invent_a_request(events, SHIPPERS[0]),
        lambda events: first_result(events)["private"]["counted"].update(reserve=0),
    ],
    state_and_groups_add_up: [
        lambda events: first_result(events)["private"]["counted"].update(total=0),
        lambda events: first_result(events)["private"]["counted"].update(group_sum=0),
    ],
    carriers_read_the_same: [lambda events: first_result(events)["public"].update(winner="carrier-9")],
    a_removed_device_gets_nothing: [lambda events: invent_a_request(events, "phone")],
    no_quota_runs_out: [lambda events: of_kind(events, "write")[0].update(answer="quota")],
    outputs_are_proved: [lambda events: of_kind(events, "proof")[0].update(read={})],
    all_goes_on: [lambda events: of_kind(events, "results")[0]["proof"].update(head="")],
}


def breaches(events: Events) -> Iterator[str]:
    for rule, doctorings in RULES.items():
        if broken := list(rule(events)):
            yield f"{rule.__name__}, {len(broken)} times: {broken[0][:600]}"
        for doctoring in doctorings:
            doctored = copy.deepcopy(events)
            doctoring(doctored)
            if not any(rule(doctored)):
                yield f"{rule.__name__} does not notice a doctored record"


def summary(events: Events) -> str:
    codes = Counter(event["code"] for event in of_kind(events, "write"))
    refused = sum(codes[code] for code in REFUSED)
    return (
        f"{len(of_kind(events, 'fault'))} faults, {of_kind(events, 'takeovers')[0]['count']} shards taken over from a mirror, "
        f"{codes[SAVED]} requests saved, {refused} refused and {codes.total() - codes[SAVED] - refused} unclear, "
        f"{len(shippers_results(events))} auctions"
    )


def main() -> int:
    parser = site_parser(__doc__, 17900)
    parser.add_argument("--seed", type=int, default=0, help="picks the faults and the requests")
    parser.add_argument("--check", type=Path, metavar="FOLDER", help="only check the record of an earlier run")
    parser.add_argument("--keep", action="store_true", help="keep the folder of a run that passes too")
    options = parser.parse_args()
    folder = options.check or Path(tempfile.mkdtemp(prefix="bulkhead-changes-"))
    if not options.check:
        print(f"recording in {folder}", flush=True)
        record(Site(folder, options))
    events = [json.loads(line) for line in (folder / "changes.jsonl").read_text().splitlines()]
    broken = list(breaches(events))
    print("BROKEN" if broken else "ok    ", "changes:", summary(events), *(f"\n    {breach}" for breach in broken))
    if not (broken or options.check or options.keep):
        shutil.rmtree(folder)
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
