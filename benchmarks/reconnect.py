#!/usr/bin/env python3
"""What waiting bidders cost their workers, and how soon they are all back after every worker has been killed.

It prints a line of JSON. It needs Linux, and `cargo build --release -p bulkhead --bins --example idle_crowd`.
"""
import argparse
import json
import subprocess
import tempfile
import threading
import time
from contextlib import ExitStack
from pathlib import Path
from typing import IO

from admissions import ROOT, kill, nodes, resident_mib, run, trial_cluster
from idle import cpu_s_of_nodes

OPERATORS = 7
# Their links fit a limit of 20,000 open files.
PARTIES_A_PROCESS = 1_500
IDLE_S = 20
PATIENCE_S = 120


def measure(binaries: Path, folder: Path, parties: int) -> dict[str, float]:
    site = folder / "site"
    starts = range(0, parties, PARTIES_A_PROCESS)
    # `up` admits the first three.
    crowds = [[str(binaries / "examples/idle_crowd"), str(3 + start), str(min(PARTIES_A_PROCESS, parties - start))] for start in starts]
    (folder / "parties.csv").write_text("party,key\n" + "".join(run(*crowd) for crowd in crowds))
    links = [0] * len(crowds)

    def count_links(index: int, lines: IO[bytes]) -> None:
        for line in lines:
            links[index] = int(line)

    def wait_for_all() -> None:
        deadline = time.monotonic() + PATIENCE_S
        while sum(links) < OPERATORS * parties and time.monotonic() < deadline:
            time.sleep(0.1)

    def cpu_s() -> float:
        return float(cpu_s_of_nodes(folder, ("worker",)))

    with trial_cluster(binaries / "bulkhead", folder, 1) as cluster, ExitStack() as stack:
        run(binaries / "bulkhead", "admin", "--cluster", site / "cluster.toml", "admit", "lane", "--file", folder / "parties.csv")
        time.sleep(IDLE_S)
        empty_mib = resident_mib(nodes(cluster, "worker"))
        for index, crowd in enumerate(crowds):
            process = stack.enter_context(subprocess.Popen([*crowd, site], stdout=subprocess.PIPE))
            reader = threading.Thread(target=count_links, args=(index, process.stdout))
            reader.start()
            stack.callback(reader.join)
            stack.callback(process.kill)
        wait_for_all()
        time.sleep(IDLE_S / 2)
        before_s = cpu_s()
        time.sleep(IDLE_S)
        figures = {
            "idle_cpu_us_a_link_and_second": (cpu_s() - before_s) / IDLE_S / sum(links) * 1e6,
            "kib_a_link": (resident_mib(nodes(cluster, "worker")) - empty_mib) / parties * 1024,
        }
        killed = time.monotonic()
        kill(nodes(cluster, "worker"))
        while sum(links) == OPERATORS * parties:
            time.sleep(0.1)
        wait_for_all()
        figures.update(back_s=time.monotonic() - killed, back_cpu_s=cpu_s(), missing_links=OPERATORS * parties - sum(links))
    return {name: round(figure, 1) for name, figure in figures.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--parties", type=int, default=12_000, help="each worker needs 1.6 open files for each")
    parser.add_argument("--binaries", type=Path, default=ROOT / "target/release")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as scratch:
        print(json.dumps({"parties": arguments.parties, **measure(arguments.binaries, Path(scratch).resolve(), arguments.parties)}))


if __name__ == "__main__":
    main()
