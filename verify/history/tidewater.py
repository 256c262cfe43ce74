#!/usr/bin/env python3
"""Has all 640 parties trade a Tidewater round with the `bulkhead` command, each from its own folder.

Every operator has four workers. One operator is killed while the shippers post, and `--cheat` makes another faulty.
Shippers post their loads with terms, carriers upload files in several dialects, and both amend and withdraw. Uploads
are killed and repeated by name, and a last repeat tries to undo the amendments. Three more parties meet their quotas or
are revoked. The results must be the oracle's, the record must pass its audit, and awards must verify once the cluster
is gone.
"""
import csv
import json
import shutil
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from agents import PATIENCE_S, Json, Site, nodes, of_kind, site_parser
from faults import ROOT
from history import oracle

Row = dict[str, str]

WORKERS = 4
KILLED = 5
COMMANDS_AT_ONCE = 16
FIELDS = {"terms": ["reserve", "max_transit"], "offers": ["linehaul", "fuel", "transit"]}
# The encoding, what is between cells, and the end of a line.
DIALECTS = [("utf-8", ",", "\n"), ("utf-8-sig", ";", "\r\n"), ("utf-8", "\t", "\r\n")]
REVOKED = "shipper-600"
FULL_POSTER = "shipper-601"
FULL_BIDDER = "carrier-40"
PROVERS_OF_A_ROLE = 40
REFUSAL_PATIENCE_S = 10
CRASH_STEP_S = 0.025
# What is changed in a proof, and to what.
EDITS: list[Callable[[Json], None]] = [
    lambda proves: proves["private"].update(price=proves["private"]["price"] + 1),
    lambda proves: proves.update(auction=proves["auction"] + 1),
    lambda proves: proves.update(party=FULL_BIDDER),
    lambda proves: proves["parameters"].update(miles=1),
]


def read_rows(path: Path) -> list[Row]:
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def write_rows(path: Path, rows: list[Row], dialect: tuple[str, str, str] = DIALECTS[0]) -> None:
    encoding, delimiter, ending = dialect
    with open(path, "w", newline="", encoding=encoding) as file:
        writer = csv.DictWriter(file, list(rows[0]), delimiter=delimiter, lineterminator=ending)
        writer.writeheader()
        writer.writerows(rows)


class Round:
    """The workload's one round, which runs as round 1."""

    def __init__(self, site: Site, workload: Path) -> None:
        self.site = site
        self.workload = workload
        self.breaches: list[str] = []
        self.loads = read_rows(workload / "auctions.csv")
        self.loads += [{"round": "0", "auction": party, "shipper": party, "miles": "1"} for party in (REVOKED, FULL_POSTER)]
        # A load's number in the workload is its reference. No listing shows that, so its miles must tell it from its shipper's others.
        taken = set()
        for load in self.loads:
            while (load["shipper"], load["miles"]) in taken:
                load["miles"] = str(int(load["miles"]) + 1)
            taken.add((load["shipper"], load["miles"]))
        self.bids: dict[str, list[Row]] = defaultdict(list)
        for name in FIELDS:
            for row in read_rows(workload / f"{name}.csv"):
                self.bids[row["party"]].append(row | {"round": "1"})
        self.shippers = sorted({load["shipper"] for load in self.loads} - {REVOKED, FULL_POSTER})
        self.carriers = sorted(party for party in self.bids if party.startswith("carrier"))
        self.heard: dict[str, list[Json]] = {}

    def each(self, parties: Iterable[str], task: Callable[[str], Json]) -> list[Json]:
        with ThreadPoolExecutor(COMMANDS_AT_ONCE) as pool:
            return list(pool.map(task, parties))

    def demand(self, is_so: object, otherwise: str) -> None:
        if not is_so:
            self.breaches.append(otherwise)

    def command(self, party: str, *words: object, patience_s: int = PATIENCE_S) -> tuple[int, str]:
        done = self.site.run("bidder", party, "--patience", patience_s, "--round", 1, *words)
        self.site.note("command", party=party, words=list(map(str, words)), code=done.returncode, said=done.stdout + done.stderr)
        return done.returncode, done.stdout

    def lines(self, party: str, *words: object) -> list[Json]:
        code, said = self.command(party, *words)
        self.demand(code == 0, f"{party} failed at {words}")
        return [json.loads(line) for line in said.splitlines()]

    def save(self, party: str, *words: object) -> list[Json]:
        sheets = self.lines(party, *words)
        self.demand({sheet["status"] for sheet in sheets} == {"saved"}, f"{party} was told {sheets} for {words}")
        return sheets

    def fail(self, party: str, *words: object) -> None:
        """Whether it counts all the same is for the listing and the results to show."""
        code, said = self.command(party, *words, patience_s=REFUSAL_PATIENCE_S)
        self.demand(code == 1 and '"saved"' not in said, f"{party} was not refused at {words}")

    def file(self, party: str, name: str, rows: list[Row]) -> Path:
        path = self.site.folder / f"{party}-{name}.csv"
        write_rows(path, rows, DIALECTS[oracle.number(party) % len(DIALECTS)])
        return path

    def admit(self) -> None:
        self.site.bulkhead("admin", "deploy", ROOT / "examples/lane.bh")
        init = ["init", "--cluster", "cluster.toml", "--deployment", "lane"]
        for parties, quota in [
            (self.carriers, ["--bids", 50_000]),
            ([FULL_BIDDER], ["--bids", 1]),
            ([*self.shippers, REVOKED], ["--bids", 500, "--postings", 300]),
            ([FULL_POSTER], ["--postings", 1]),
        ]:
            keys = self.each(parties, lambda party: f"{party}={self.site.bulkhead('bidder', party, *init)}")
            self.site.bulkhead("admin", "admit", "lane", *keys, *quota)

    def post(self, party: str) -> None:
        terms = {bid["auction"]: bid for bid in self.bids[party] if bid["version"] == "1"}
        rows = []
        for load in self.loads:
            if load["shipper"] == party:
                given = terms.get(load["auction"], {})
                cells = {f"terms.{field}": given.get(field, "") for field in FIELDS["terms"]}
                rows.append({"reference": load["auction"], "miles": load["miles"]} | cells)
        self.save(party, "post-file", self.file(party, "loads", rows))

    def post_too_much(self) -> None:
        """Each has its first load listed, and no second."""
        for party in REVOKED, FULL_POSTER:
            self.save(party, "post", 0, '{"miles": 1}')
        self.site.bulkhead("admin", "revoke", "lane", REVOKED)
        for party in REVOKED, FULL_POSTER:
            self.fail(party, "post", 1, '{"miles": 2}')

    def upload(self, party: str, version: str, request_name: str, crash_s: float = 0) -> list[Json]:
        """With `crash_s`, a first attempt is killed after so long."""
        name = "offers" if party in self.carriers else "terms"
        columns = ["auction", "slot", *FIELDS[name]]
        rows = [{"round": "1"} | {column: bid[column] for column in columns} for bid in self.bids[party] if bid["version"] == version]
        if not rows:
            return []
        words = ["--request-name", request_name, "upload", name, str(self.file(party, version, rows))]
        if crash_s:
            command = [self.site.options.bin / "bulkhead", "bidder", party, "--round", "1", *words]
            try:
                subprocess.run(command, cwd=self.site.folder, capture_output=True, timeout=crash_s)
            except subprocess.TimeoutExpired:
                self.site.note("crash", party=party)
        return self.save(party, *words)

    def bid(self, party: str) -> None:
        if party in self.shippers:
            self.upload(party, "2", "changes")
            return
        first = self.upload(party, "1", "morning", crash_s=CRASH_STEP_S * oracle.number(party))
        self.upload(party, "2", "changes")
        repeat = self.upload(party, "1", "morning")
        self.demand(repeat == [sheet | {"repeat": True} for sheet in first], f"the repeat of {party} got {repeat[:2]}")

    def withdraw_at_the_quota(self) -> None:
        """The offer would win, so the oracle differs if it is not withdrawn."""
        auction = next(bid["auction"] for party in self.shippers for bid in self.bids[party][:1] if len(self.bids[party]) == 1)
        offer = ["bid", "offers", auction, '{"linehaul": 1, "fuel": 0, "transit": 0}']
        self.save(FULL_BIDDER, *offer)
        self.fail(FULL_BIDDER, *offer)
        self.save(FULL_BIDDER, "withdraw", "offers", auction)

    def follow_listing(self) -> None:
        """Gives the loads and their bids the numbers that they are listed under."""
        listed = [(line["parameters"]["shipper"], line["parameters"]["miles"]) for line in self.lines(self.carriers[0], "auctions")]
        posted = {(load["shipper"], int(load["miles"])): load for load in self.loads}
        self.demand(sorted(listed) == sorted(posted), f"the {len(listed)} auctions are not the {len(posted)} loads")
        shippers = [oracle.number(shipper) for shipper, _ in listed]
        self.demand(shippers == sorted(shippers), "the loads are not listed in order of their shippers")
        self.loads = [posted[it] for it in listed if it in posted]
        numbers = {load["auction"]: str(number) for number, load in enumerate(self.loads)}
        for party, bids in self.bids.items():
            self.bids[party] = [bid | {"auction": numbers[bid["auction"]]} for bid in bids if bid["auction"] in numbers]

    def hear(self, party: str) -> None:
        self.heard[party] = self.lines(party, "results", *["--all"] * (party == self.carriers[0]))

    def check_results(self) -> None:
        """Writes the round as it ran and what the parties heard, in the form that the oracle compares."""
        agreed = self.site.folder / "agreed"
        agreed.mkdir()
        shutil.copy(self.workload / "workload.json", agreed)
        write_rows(agreed / "auctions.csv", [load | {"round": "1", "auction": str(at)} for at, load in enumerate(self.loads)])
        for name, parties in ("terms", self.shippers), ("offers", self.carriers):
            write_rows(agreed / f"{name}.csv", [bid for party in parties for bid in self.bids[party]])
        merged: dict[int, dict[str, Json]] = {}
        for party, lines in self.heard.items():
            for line in lines:
                whole = merged.setdefault(line["auction"], line | {"private": {}})
                self.demand(whole | {"private": {}} == line | {"private": {}}, f"{party} has a second result: {line}")
                self.demand(line.get("private", {}).keys() <= {party}, f"{party} has another's output: {line}")
                whole["private"] |= line.get("private", {})
            missing = {int(bid["auction"]) for bid in self.bids[party]} - {line["auction"] for line in lines}
            self.demand(not missing, f"{party} lacks {len(missing)} results")
        results = self.site.folder / "results.jsonl"
        results.write_text("".join(json.dumps(line) + "\n" for _, line in sorted(merged.items())))
        self.demand(oracle.compare(oracle.results(agreed, oracle.shown_lots(results)), results) == 0, "the results are not the oracle's")

    def awards(self) -> Iterator[tuple[str, Json]]:
        for parties in self.carriers, self.shippers:
            for party in parties[:PROVERS_OF_A_ROLE]:
                yield from [(party, line) for line in self.heard[party] if line.get("private")][:1]

    def prove(self, party: str, award: Json) -> None:
        _, proof = self.command(party, "prove", "award", award["auction"])
        (self.site.folder / f"{party}-award.json").write_text(proof)

    def verify(self, party: str, award: Json) -> None:
        path = self.site.folder / f"{party}-award.json"
        done = self.site.run("verify", path, "--cluster", "cluster.toml")
        price = award["private"][party]["price"]
        self.demand(done.returncode == 0 and f'"price":{price},' in done.stdout, f"{party} cannot prove {award}: {done.stderr}")
        for edit in EDITS:
            proof = json.loads(path.read_text())
            edit(proof["proves"])
            edited = path.with_suffix(".edited")
            edited.write_text(json.dumps(proof))
            done = self.site.run("verify", edited, "--cluster", "cluster.toml")
            self.demand(done.returncode == 1, f"an edited proof of {party} got {done.returncode}")
        # Otherwise the edits might be refused for their layout alone.
        edited.write_text(json.dumps(json.loads(path.read_text())))
        self.demand(self.site.run("verify", edited, "--cluster", "cluster.toml").returncode == 0, "a proof depends on its layout")

    def play(self) -> str:
        site = self.site
        try:
            site.found(WORKERS)
            self.admit()
            self.each(self.shippers[::2], self.post)
            for name in nodes(KILLED, workers=WORKERS):
                site.processes[name].kill()
                site.processes.pop(name).wait()
            self.each(self.shippers[1::2], self.post)
            self.post_too_much()
            site.bulkhead("admin", "close", "lane", "--round", 0)
            self.follow_listing()
            self.each(self.carriers + self.shippers, self.bid)
            self.withdraw_at_the_quota()
            site.bulkhead("admin", "close", "lane", "--round", 1)
            self.each(self.carriers + self.shippers, self.hear)
            awards = dict(self.awards())
            self.each(awards, lambda party: self.prove(party, awards[party]))
            site.audit(self.carriers[0], "--out", "record").check_returncode()
            self.demand(all(process.poll() is None for process in site.processes.values()), "a node ended by itself")
        finally:
            site.down()
            (site.folder / "commands.jsonl").write_text("".join(json.dumps(event) + "\n" for event in site.events))
        self.check_results()
        named = site.bulkhead("audit", "record", "--cluster", "cluster.toml").split("named")[-1].split()
        cheaters = {f"operator-{operator}" for operator, _ in site.options.cheat}
        self.demand({word.strip(",") for word in named if "-" in word} <= cheaters, f"the record names {named}")
        self.each(awards, lambda party: self.verify(party, awards[party]))
        site.bulkhead("verify", f"{next(iter(awards))}-award.json", "--cluster", "cluster.toml", "--record", "record")
        return (
            f"{len(self.loads)} loads posted, {sum(map(len, self.bids.values()))} rows bid, {len(awards)} awards verified offline, "
            f"{len(awards) * len(EDITS)} edits tried, {len(of_kind(site.events, 'crash'))} uploads killed, named: {' '.join(named)}"
        )


def main() -> int:
    parser = site_parser(__doc__, 17700)
    parser.add_argument("--workload", type=Path, help="one round of `lane` without equivocators [default: Tidewater's]")
    parser.add_argument("--out", type=Path, help="where the run is made, and left [default: a folder that is kept only on failure]")
    options = parser.parse_args()
    folder = (options.out or Path(tempfile.mkdtemp(prefix="bulkhead-tidewater-"))).resolve()
    (folder / "site").mkdir(parents=True)
    print(f"recording in {folder}", flush=True)
    if not options.workload:
        subprocess.run([sys.executable, ROOT / "verify/oracle/generate.py", folder / "workload"], check=True)
    round_ = Round(Site(folder / "site", options), options.workload or folder / "workload")
    summary = round_.play()
    print("BROKEN" if round_.breaches else "ok    ", "tidewater:", summary, *(f"\n    {breach[:400]}" for breach in round_.breaches[:20]))
    if not round_.breaches and not options.out:
        shutil.rmtree(folder)
    return 1 if round_.breaches else 0


if __name__ == "__main__":
    sys.exit(main())
