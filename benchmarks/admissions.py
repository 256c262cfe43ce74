#!/usr/bin/env python3
"""How long it takes to admit a national market's parties to `lane` from one file, with the default quotas, and then a few more at once.
Then how soon a bid is saved after every worker has been killed, and after every node.

It prints a line of JSON, with what all nodes have used for the admissions. It reads /proc, so it needs Linux.
"""
import argparse
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from idle import cpu_s_of_nodes

ROOT = Path(__file__).resolve().parent.parent
OFFER = '{"linehaul": 300, "fuel": 1, "transit": 5}'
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


def run(*words: str | Path) -> str:
    done = subprocess.run(words, capture_output=True, text=True)
    if done.returncode != 0:
        sys.exit(done.stderr)
    return done.stdout


@contextmanager
def trial_cluster(bulkhead: Path, folder: Path, workers: int) -> Iterator[int]:
    """Runs `lane` in `folder/site`, and gives the id of the process that keeps its nodes running."""
    auctions = folder / "auctions.csv"
    auctions.write_text("shipper,miles\nshipper-0,10\n")
    words = ["up", str(folder / "site"), str(ROOT / "examples/lane.bh"), "--workers", str(workers), "--auctions", str(auctions)]
    with subprocess.Popen([bulkhead, *words], stdout=subprocess.PIPE) as cluster:
        try:
            next(iter(cluster.stdout or []))
            yield cluster.pid
        finally:
            cluster.terminate()


def nodes(cluster: int, kind: str) -> list[int]:
    children = [int(child) for path in Path(f"/proc/{cluster}/task").glob("*/children") for child in path.read_text().split()]
    return [child for child in children if Path(f"/proc/{child}/cmdline").read_text().split("\0")[1:2] == [kind]]


def kill(processes: list[int]) -> None:
    for process in processes:
        os.kill(process, signal.SIGKILL)


def resident_mib(processes: list[int]) -> float:
    """Their mean."""
    pages = sum(int(Path(f"/proc/{process}/statm").read_text().split()[1]) for process in processes)
    return pages * os.sysconf("SC_PAGE_SIZE") / len(processes) / (1 << 20)


def measure(bulkhead: Path, folder: Path, cluster: int, parties: int) -> dict[str, float]:
    def admit(*words: str | Path) -> None:
        run(bulkhead, "admin", "--cluster", folder / "site/cluster.toml", "admit", "lane", *words)

    def until_a_bid_is_saved_s() -> float:
        start = time.monotonic()
        run(bulkhead, "bidder", folder / "site/bidders/carrier-0", "--patience", "300", "--round", "0", "bid", "offers", "0", OFFER)
        return time.monotonic() - start

    start = time.monotonic()
    admit("--file", folder / "parties.csv")
    admitted = time.monotonic()
    with ThreadPoolExecutor(LATECOMERS) as threads:
        list(threads.map(admit, [f"carrier-{number}={public_key(number)}" for number in range(2 * parties, 2 * parties + LATECOMERS)]))
    figures = {"file_s": admitted - start, "latecomers_s": time.monotonic() - admitted, "cpu_s": cpu_s_of_nodes(folder)}
    figures.update({f"{kind}_mib": resident_mib(nodes(cluster, kind)) for kind in ("control", "worker")})
    kill(nodes(cluster, "worker"))
    figures["workers_back_s"] = until_a_bid_is_saved_s()
    kill(nodes(cluster, "worker") + nodes(cluster, "control"))
    figures["all_back_s"] = until_a_bid_is_saved_s()
    return {name: round(figure, 1) for name, figure in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parties", type=int, default=500_000, help="an eighth of them are shippers")
    parser.add_argument("--workers", type=int, default=2, help="for each operator")
    arguments = parser.parse_args()
    parties = arguments.parties
    bulkhead = ROOT / "target/release/bulkhead"
    with tempfile.TemporaryDirectory() as scratch:
        folder = Path(scratch).resolve()
        # `up` admits the first three of each role.
        numbers = range(3, 3 + parties)
        with ProcessPoolExecutor() as processes:
            keys = processes.map(public_key, numbers, chunksize=1_000)
            rows = [f"{'carrier' if number // 64 % 8 else 'shipper'}-{number},{key}\n" for number, key in zip(numbers, keys, strict=True)]
        (folder / "parties.csv").write_text("party,key\n" + "".join(rows))
        with trial_cluster(bulkhead, folder, arguments.workers) as cluster:
            print(json.dumps({"parties": parties, **measure(bulkhead, folder, cluster, parties)}))


if __name__ == "__main__":
    main()
