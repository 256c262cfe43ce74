#!/usr/bin/env python3
"""How long it takes to admit a national market's parties to `lane` from one file, and then a few more at once.

It prints a line of JSON, with what all nodes, with two workers an operator, have used by then. It reads /proc, so it needs Linux.
"""
import argparse
import json
import random
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path

from idle import cpu_s_of_nodes

ROOT = Path(__file__).resolve().parent.parent
QUOTA = ["--bids", "4", "--sheets", "1", "--slots", "1", "--postings", "0"]
LATECOMERS = 8
# Of Ed25519.
PRIME = 2**255 - 19
CURVE_D = -121665 * pow(121666, -1, PRIME) % PRIME


def public_key(number: int) -> str:
    """A point of the curve whose secret key nobody has."""
    draw = random.Random(number)
    while True:
        y = draw.randrange(PRIME)
        if pow((y * y - 1) * (CURVE_D * y * y + 1), (PRIME - 1) // 2, PRIME) == 1:
            return y.to_bytes(32, "little").hex()


def measure(bulkhead: Path, folder: Path, parties: int) -> dict[str, float]:
    def admit(*words: str | Path) -> None:
        done = subprocess.run([bulkhead, "admin", "--cluster", folder / "site/cluster.toml", "admit", "lane", *QUOTA, *words], capture_output=True, text=True)
        if done.returncode != 0:
            sys.exit(done.stderr)

    start = time.monotonic()
    admit("--file", folder / "parties.csv")
    admitted = time.monotonic()
    with ThreadPoolExecutor(LATECOMERS) as threads:
        list(threads.map(admit, [f"carrier-{number}={public_key(number)}" for number in range(2 * parties, 2 * parties + LATECOMERS)]))
    return {"file_s": round(admitted - start, 1), "latecomers_s": round(time.monotonic() - admitted, 1), "cpu_s": round(cpu_s_of_nodes(folder))}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parties", type=int, default=500_000, help="a fifth of them are carriers")
    parties = parser.parse_args().parties
    bulkhead = ROOT / "target/release/bulkhead"
    with tempfile.TemporaryDirectory(dir=ROOT / "target") as scratch:
        folder = Path(scratch).resolve()
        # `up` admits the first three of each role.
        numbers = range(3, 3 + parties)
        with ProcessPoolExecutor() as processes:
            keys = processes.map(public_key, numbers, chunksize=1_000)
            rows = [f"{'shipper' if number % 5 else 'carrier'}-{number},{key}\n" for number, key in zip(numbers, keys, strict=True)]
        (folder / "parties.csv").write_text("party,key\n" + "".join(rows))
        with subprocess.Popen([bulkhead, "up", folder / "site", ROOT / "examples/lane.bh", "--workers", "2"], stdout=subprocess.PIPE) as cluster:
            try:
                next(iter(cluster.stdout or []))
                print(json.dumps({"parties": parties, **measure(bulkhead, folder, parties)}))
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
