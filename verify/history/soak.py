#!/usr/bin/env python3
"""Plays 200 rounds in a row on real processes with random faults, and watches memory and disks.

Operators 0 and 1 are paused, slowed and cut off like the rest, but never killed, since a restart would hide a leak.
Their memory must stay flat, and their disks must grow by no more than the record that is meant to be kept.
The run is then checked like any other.
"""
import argparse
import random
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from plant import plant

CHECKS = Path(__file__).resolve().parent
ROOT = CHECKS.parents[1]
WINDOW_S = 1.5
SIZE = "--auctions 100 --bids 40 --carriers 20 --shippers 30 --sheets 10 --equivocate 0.0005"
WATCHED = (0, 1)
FAULT_GAP_S = 8
# The last quarter's median memory over the second quarter's. The first is for warming up.
MEMORY_GROWTH_MAX = 1.15
# A disk's growth over the record's, in bytes. Files come in whole pages, and the log is kept with its certificates.
DISK_GROWTH_MAX = 1.25


def draw_faults(rng, rounds):
    """One fault at a time, each over well before the next."""
    for slot_s in range(0, int((rounds - 2) * WINDOW_S) - FAULT_GAP_S, FAULT_GAP_S):
        kind = rng.choice(["kill", "wipe", "rollback", "pause", "isolate", "slow"])
        operator = rng.choice([n for n in range(7) if kind in ("pause", "isolate", "slow") or n not in WATCHED])
        yield f"--fault={kind}:{operator}@{slot_s + rng.uniform(0, 2):.2f}+{rng.uniform(0.5, 3):.2f}"


def resident_bytes(folder):
    """Of all the processes whose command lines name a file in this folder."""
    total = 0
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if f"{folder}/".encode() in (process / "cmdline").read_bytes():
                total += 1024 * int((process / "status").read_text().split("VmRSS:")[1].split()[0])
        except (OSError, IndexError):
            pass  # It has just ended.
    return total


def disk_bytes(folder):
    return sum(path.stat().st_size for path in folder.glob("*/**/*") if path.is_file())


def record_bytes(folder):
    """The record's size as it is encoded, which its files show in hex."""
    files = [path for path in folder.rglob("*.json*") if path.name != "record.json"]
    return sum(len(line.split('"encoded":"')[1]) // 2 for path in files for line in path.read_text().splitlines())


def watch(command, out, log):
    """Runs the command. Returns its exit code, and each watched operator's memory, once a second."""
    samples = {operator: [] for operator in WATCHED}
    with open(log, "w") as file, subprocess.Popen(map(str, command), stdout=file, stderr=file) as run:
        while run.poll() is None and "fetching the public record" not in log.read_text():
            for operator, memory in samples.items():
                memory.append(resident_bytes(out / f"disks/operator-{operator}"))
            time.sleep(1)
    return run.returncode, {operator: list(filter(None, memory)) for operator, memory in samples.items()}


def is_flat(operator, memory, out):
    step = len(memory) // 4
    quarters = [statistics.median(memory[step * n : step * (n + 1)]) / 2**20 for n in range(4)]
    disk, record = disk_bytes(out / f"disks/operator-{operator}"), record_bytes(out / "record")
    print(f"operator {operator}: {', '.join(f'{mib:.0f}' for mib in quarters)} MiB of memory by quarter; ", end="")
    print(f"{disk / 2**20:.1f} MiB on disk for a record of {record / 2**20:.1f}")
    return quarters[3] <= MEMORY_GROWTH_MAX * quarters[1] and disk <= DISK_GROWTH_MAX * record


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=ROOT / "target/release", help="where the two binaries are")
    parser.add_argument("--out", type=Path, help="where the run is made, and left [default: a new temporary folder]")
    parser.add_argument("--rounds", type=int, default=200, help="of 1.5 s each")
    parser.add_argument("--seed", type=int, default=0, help="same seed, same workload and faults")
    arguments = parser.parse_args()
    base = (arguments.out or Path(tempfile.mkdtemp(prefix="bulkhead-soak-"))).resolve()
    workload, out = base / "workload", base / "out"

    size = f"{SIZE} --rounds {arguments.rounds} --seed {arguments.seed}".split()
    subprocess.run([sys.executable, ROOT / "verify/oracle/generate.py", workload, *size], check=True)
    plant(workload, WINDOW_S, seed=arguments.seed)
    faults = list(draw_faults(random.Random(arguments.seed), arguments.rounds))
    print(f"{arguments.rounds} rounds with {len(faults)} faults, in {base}", flush=True)
    run = [arguments.bin / "bulkhead-lab", "run", ROOT / "examples/lane.bh", workload, "--out", out]
    code, samples = watch([*run, "--window", WINDOW_S, "--patience", 120, *faults], out, base / "log")
    if code:
        sys.exit(f"the run failed: see {base / 'log'}")

    flat = [is_flat(operator, memory, out) for operator, memory in samples.items()]
    print("memory and disks are within their limits" if all(flat) else "BROKEN: memory or a disk grew", flush=True)
    audit = subprocess.call([arguments.bin / "bulkhead", "audit", out])
    history = [sys.executable, CHECKS / "history.py", out, "--workload", workload, "--window", str(WINDOW_S)]
    verdict = subprocess.call(history)
    return verdict if all(flat) and not audit else 1


if __name__ == "__main__":
    sys.exit(main())
