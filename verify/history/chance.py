#!/usr/bin/env python3
"""Draws fault schedules from seeds, and plays and checks each as faults.py does.

In each, shippers post the auctions and every operator has several workers. At most two operators cheat or lose disks.
Any number may be killed, paused or cut off. The rest of the options are those of faults.py.
"""
import argparse
import random
import sys

import faults

ROUNDS = 4
OPERATORS = range(7)
CHEATS = ["lie", "omit", "two-faced", "false-outage"]


def draw_stoppage(rng: random.Random, workers: int, when: str) -> list[str]:
    """A fault that costs no disk, of some single workers, some operators or all."""
    some = sorted(rng.sample(OPERATORS, rng.choice([1, 2, 3, 3, 5])))
    kind = rng.choice(["kill", "pause", "isolate"])
    shard = rng.randrange(workers)
    return rng.choice(
        [
            [f"{kind}:{operator}.{rng.randrange(workers)}{when}" for operator in some],
            [f"{kind}:{operator}.{shard}{when}" for operator in some],
            [f"{kind}:{operator}{when}" for operator in some],
            [f"partition:{','.join(map(str, some))}{when}"],
            [f"{rng.choice(['kill', 'blackout'])}:all{when}"],
        ]
    )


def draw(seed: int) -> faults.Schedule:
    rng = random.Random(seed)
    workers = rng.randint(2, 5)
    faulty = rng.sample(OPERATORS, 2)
    cheaters = faulty[: rng.randint(0, 2)]
    forgetful = faulty[len(cheaters) :]
    drawn = [f"{rng.choice(CHEATS)}:{operator}" for operator in cheaters]
    for close_s in range(0, (ROUNDS - 1) * faults.WINDOW_S, faults.WINDOW_S):
        start_s = close_s + rng.choice([rng.uniform(-4, 0), rng.uniform(-0.3, 0.7)])
        drawn += draw_stoppage(rng, workers, f"@{start_s:.2f}+{rng.uniform(1, 5):.2f}")
        # Disks are lost between the stoppages, since a node takes one fault at a time.
        for operator in forgetful:
            target = rng.choice([f"{operator}", f"{operator}.{rng.randrange(workers)}"])
            drawn.append(f"{rng.choice(['wipe', 'rollback'])}:{target}@{close_s + rng.uniform(6, 9):.2f}+1")
    options = f"--posted --workers {workers} {rng.choice(['', faults.FAR])} {rng.choice(['', '--quic'])}"
    rule = rng.choice(["lane", "lane", "capacity"])
    return faults.Schedule(f"seed-{seed}", rule, ROUNDS, " ".join(drawn), options, many_faulty=True)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seeds", type=int, nargs="+")
    options, sys.argv[1:] = parser.parse_known_args()
    faults.SCHEDULES = [draw(seed) for seed in options.seeds]
    for schedule in faults.SCHEDULES:
        print(f"{schedule.name}: {schedule.rule} {schedule.options} {schedule.faults}", flush=True)
    return int(faults.main())


if __name__ == "__main__":
    sys.exit(main())
