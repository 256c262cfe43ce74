#!/usr/bin/env python3
"""Has a carrier's agent bid by a standing bid while it is killed and put back on old folders, and while nodes fail.

A shipper posts two short loads and a long one in every round. The carrier has no rival, so it wins whatever it bids on.
It must win short loads alone, and just as many as its cap. The wins are counted from the shipper's results.
"""
import json
import random
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from agents import OPERATORS, SAVED, WORKERS, Site, nodes, site_parser
from faults import ROOT

SHIPPER = "shipper-0"
CARRIER = "carrier-0"
PERIOD_S = 5
SHORT_MILES = 100
LOADS_MILES = [SHORT_MILES, SHORT_MILES, 2_000]
CAP = 7
# Faults go on for twice as many rounds as the cap needs. Quiet rounds then let the agent use up what is left of it.
FAULTY_ROUNDS = 8
LAST_ROUND = FAULTY_ROUNDS + 5
STANDING_BID = {
    "input": "offers",
    "value": {"linehaul": 1, "fuel": 0, "transit": 1},
    "limits": {"miles": {"max": SHORT_MILES}},
    "expires": "2999-01-01T00:00:00Z",
    "wins_max": CAP,
}


def post(site: Site, round_: int, reference: int, miles: int) -> None:
    """Tries until it is saved or too late."""
    body = {"parameters": {"miles": miles}, "inputs": {"terms": {"reserve": 1_000, "max_transit": 9}}}
    while site.window(SHIPPER, 0)["round"] < round_:
        code, answer = site.post(SHIPPER, round_, reference, body)
        site.note("post", round=round_, reference=reference, code=code, answer=answer)
        if code == SAVED or site.ended.wait(0.1):
            return


def post_loads(site: Site) -> None:
    for round_ in range(1, LAST_ROUND + 1):
        site.window(SHIPPER, round_ - 1)
        for index, miles in enumerate(LOADS_MILES):
            post(site, round_, round_ * len(LOADS_MILES) + index, miles)


def stop_the_agent(site: Site) -> None:
    site.processes[CARRIER].kill()
    site.processes[CARRIER].wait()


def deal_faults(site: Site, backup: Path, rng: random.Random) -> None:
    for round_ in range(1, FAULTY_ROUNDS + 1):
        site.window(SHIPPER, round_)
        time.sleep(rng.uniform(0, 2))
        stop_the_agent(site)
        if round_ % 2 == 0:
            shutil.rmtree(site.folder / CARRIER)
            shutil.copytree(backup, site.folder / CARRIER)
        site.start(CARRIER)
        if round_ % 3 == 0:
            site.strike(rng.uniform(0, 1), "kill", nodes(*OPERATORS), 1)


def record(site: Site, seed: int) -> list[int]:
    """The miles of each load that the carrier has won."""
    with ThreadPoolExecutor(1) as pool:
        try:
            site.found(WORKERS)
            site.bulkhead("admin", "deploy", ROOT / "examples/lane.bh", "--period", PERIOD_S)
            for party in SHIPPER, CARRIER:
                key = site.bulkhead("bidder", party, "init", "--cluster", "cluster.toml", "--deployment", "lane")
                site.bulkhead("admin", "admit", "lane", f"{party}={key}")
                site.start(party)
            site.window(CARRIER, 0)
            code, answer = site.ask(CARRIER, "PUT", "standing-bids/short?unmatched=true", STANDING_BID)
            if code != SAVED:
                raise RuntimeError(f"the standing bid got {code}: {answer}")
            stop_the_agent(site)
            backup = site.folder / "backup"
            shutil.copytree(site.folder / CARRIER, backup, ignore=shutil.ignore_patterns("agent.sock"))
            site.start(CARRIER)
            posting = pool.submit(post_loads, site)
            deal_faults(site, backup, random.Random(seed))
            posting.result()
            rounds = [site.until(SHIPPER, f"rounds/{round_}/results", bool) for round_ in range(1, LAST_ROUND + 1)]
        finally:
            site.down()
            (site.folder / "agents.jsonl").write_text("".join(json.dumps(event) + "\n" for event in site.events))
    results = [result for stages in rounds for stage in stages for result in stage["auctions"]]
    return [result["parameters"]["miles"] for result in results if result["public"]["winner"] == CARRIER]


def breaches(won_miles: list[int]) -> Iterator[str]:
    if len(won_miles) != CAP:
        yield f"it won {len(won_miles)} loads under a cap of {CAP}"
    if set(won_miles) - {SHORT_MILES}:
        yield "it won a load outside its limits"


def main() -> int:
    parser = site_parser(__doc__, 17800)
    parser.add_argument("--seed", type=int, default=0, help="draws the moments of the faults")
    options = parser.parse_args()
    folder = Path(tempfile.mkdtemp(prefix="bulkhead-standing-"))
    print(f"recording in {folder}", flush=True)
    won_miles = record(Site(folder, options), options.seed)
    found = list(breaches(won_miles))
    print("BROKEN" if found else "ok    ", f"standing: {len(won_miles)} wins under a cap of {CAP}", *found, sep=" ")
    if not found:
        shutil.rmtree(folder)
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
