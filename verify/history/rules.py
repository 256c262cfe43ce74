#!/usr/bin/env python3
"""Holds the example rules against the promises about programs, through the `bulkhead` command alone.

- `explain` (P55, P56) varies one bid at a time. Each output that changes must list that way of swaying it. If it tells
  of a secret to somebody other than its sender, a `declassify` must say so. The rules are also tried without each
  `declassify`, and with each output sent to all: the compiler must refuse that and say why, or the same must hold.
- `layouts` (P16) runs each rule on real processes in several layouts, and each must give the interpreter's results.
- `worlds` (P7, P8) runs a rule twice, on bids that differ in as many secrets as leave the releases the same. The aborts,
  the work done and the length of everything in the public results must be the same too.

With --plant, each is given a fault, and must report it.
"""
import argparse
import csv
import json
import random
import re
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from pathlib import Path

from faults import ROOT

EXAMPLES = sorted((ROOT / "examples").rglob("*.bh"))
FIRST_FIELD = 6
VARIATIONS = 60
LAYOUTS = ["--workers 1", "--workers 3 --shards 5 --streams 1 --naive", "--workers 2 --shards 2 --for-rtt-ms 60 --for-mbit 1000 --cold"]
LOT = "let lot = declassify random(u32) to {read: all};"
PAIRED = ["lane", "budget", "capacity", "market", "secret_winner", "best_and_final"]
# Its outputs are always the same, and its work shows a bid.
LEAKS_BY_ITS_WORK = """committee 7 tolerating 2;
family Carrier;
program leaky() {
    input offers: [{ price: u32 }] from Carrier {read: sender, trust: sender};
    let mut total = (endorse offers to {trust: all}).sum_by(|offer| offer.price);
    for _ in 0..(declassify total % 16 to {read: all}) { total = total * total; }
    output is_odd to all = declassify total == 123_456_789 to {read: all};
}
"""


class Checks:
    def __init__(self, binary, folder, is_planted):
        self.binary = binary
        self.folder = folder
        self.is_planted = is_planted
        self.random = random.Random(0)
        self.counts = Counter()

    def attempt(self, *words):
        return subprocess.run([self.binary, *map(str, words)], cwd=self.folder, capture_output=True, text=True)

    def say(self, *words):
        run = self.attempt(*words)
        assert run.returncode == 0, f"{words}: {run.stderr[-600:]}"
        return run.stdout

    def generate(self, rule, *options):
        """Gives the rows of each input, after its heading."""
        shutil.rmtree(self.folder / "load", ignore_errors=True)
        self.say("generate", rule, "--out", "load", *options)
        paths = [path for path in sorted(self.folder.glob("load/*.csv")) if path.stem != "auctions"]
        return {path.stem: list(csv.reader(path.read_text().splitlines())) for path in paths}

    def write(self, name, rows):
        with open(self.folder / f"load/{name}.csv", "w", newline="") as file:
            csv.writer(file, lineterminator="\n").writerows(rows)

    def evaluate(self, rule, name=None, rows=()):
        """With these rows for one input. None if they are no workload."""
        if name:
            self.write(name, rows)
        run = self.attempt("eval", rule, "load")
        return None if run.returncode else [json.loads(line) for line in run.stdout.splitlines()]

    def other_value(self, cell):
        if cell in ("true", "false"):
            return "true" if cell == "false" else "false"
        if not re.fullmatch(r"-?\d+", cell):
            return cell
        return str(self.random.choice([0, 1, int(cell) + 1, int(cell) // 2, int(cell) ^ 5, self.random.randrange(256)]))

    def vary(self, rows):
        """Gives other rows, the row that was changed, and how. A party's bids in an auction come and go together."""
        index = self.random.randrange(1, len(rows))
        row = rows[index]
        if self.random.random() < 0.2:
            return [other for other in rows if other[:3] != row[:3]], row, "presence", None
        column = self.random.randrange(FIRST_FIELD, len(row))
        changed = [*row[:column], self.other_value(row[column]), *row[column + 1 :]]
        return [*rows[:index], changed, *rows[index + 1 :]], row, "value", rows[0][column]

    def explain_one(self, rule, title, variations):
        releases = json.loads(self.say("explain", "--json", rule, "--auctions", 1, "--bids", 4))["releases"]
        if self.is_planted:
            releases = [it | {"swayed_by": it["swayed_by"][1:], "secrets": it["secrets"][1:]} for it in releases]
        declared = re.findall(r"input (\w+):[^;]*? from ([\w| ]+?) *{read: (\w+),", rule.read_text())
        sealed = {name for name, senders, reader in declared if reader in ("sender", senders)}
        inputs = {name: rows for name, rows in self.generate(rule, "--auctions", 3, "--members", 3).items() if rows[1:]}
        before = self.evaluate(rule)
        for _ in range(variations if inputs else 0):
            name = self.random.choice(list(inputs))
            rows, (round_, _, sender, *_), through, column = self.vary(inputs[name])
            after = self.evaluate(rule, name, rows)
            self.write(name, inputs[name])

            def is_varied(field):
                path = f"{name}.{column}"
                return field == name or path == field or path.startswith(f"{field}.") or field.startswith(f"{path}.")

            for line, output, reader in differences(before, after or before):
                self.counts["changes of an output"] += 1
                is_later = line["round"] != int(round_)
                how = f"{title}: the {through} of {name}.{column or ''} changes `{output}`"
                kind = [it for it in releases if (it["kind"], it["what"]) == ("output", output)]
                sways = [sway for it in kind or [it for it in releases if it["kind"] == "abort"] for sway in it["swayed_by"]]
                sways = [sway for sway in sways if (sway["through"], sway["input"], sway["in_earlier_rounds"]) == (through, name, is_later)]
                if not any(through == "presence" or any(map(is_varied, sway["fields"])) for sway in sways):
                    yield f"{how}, and `explain` does not say so"
                if through == "value" and name in sealed and reader != sender:
                    told = [it for it in releases if it["kind"] == "declassify" and (reader or it["to"] == "everyone")]
                    if not any(is_varied(secret.get("field", "")) for it in told for secret in it["secrets"]):
                        yield f"{how} for {reader or 'everyone'}, and nothing releases it"

    def explain(self):
        for rule in EXAMPLES:
            self.counts["rules"] += 1
            yield from self.explain_one(rule, rule.name, VARIATIONS)
            for number, source in enumerate(loosened(rule.read_text())):
                variant = self.folder / "variant.bh"
                variant.write_text(source)
                verdict = self.attempt("check", variant)
                self.counts["variants refused" if verdict.returncode else "variants accepted"] += 1
                if not verdict.returncode:
                    yield from self.explain_one(variant, f"variant {number} of {rule.name}", VARIATIONS // 2)
                elif "variant.bh:" not in verdict.stderr or re.search("panicked|internal", verdict.stderr):
                    yield f"variant {number} of {rule.name} is refused with no reason: {verdict.stderr[:200]}"

    def run(self, rule, *options):
        """Gives its results."""
        shutil.rmtree(self.folder / "out", ignore_errors=True)
        self.say("run", rule, "load", "--out", "out", "--patience", 120, *options)
        self.counts["runs"] += 1
        return [json.loads(line) for line in (self.folder / "out/results.jsonl").read_text().splitlines()]

    def layouts(self):
        for rule in EXAMPLES[:1] if self.is_planted else EXAMPLES:
            # A cluster draws other random values than the interpreter, which can follow only a published lot.
            if "random(" in rule.read_text().replace(LOT, ""):
                continue
            self.generate(rule, "--auctions", 8, "--equivocate", 0.01)
            shutil.copytree(self.folder / "load", self.folder / "central", dirs_exist_ok=True)
            if self.is_planted:
                self.generate(rule, "--auctions", 8, "--equivocate", 0.01, "--seed", 1)
            for layout in LAYOUTS:
                results = self.run(rule, *layout.split())
                central = self.say("eval", rule, "central", "--lots", "out/results.jsonl")
                if results != [json.loads(line) for line in central.splitlines()]:
                    yield f"{rule.name} gives other results with {layout}"

    def observe(self, rule):
        """What operators and other parties can see of a run."""
        seen = {"results": self.run(rule)}
        seen["AND gates"] = json.loads((self.folder / "out/report.json").read_text())["and_gates"]
        for path in self.folder.glob("out/record/*/results.jsonl"):
            # Sheets and ciphertexts are salted, so only their lengths can be compared.
            seen[path.parent.name] = re.sub(r"[0-9a-f]{2,}(?=\")", lambda found: f"<{len(found[0])}>", path.read_text())
        return seen

    def releases(self, rule, *change):
        """An abort takes an auction's outputs away, but not what was released before it. So a rule that releases
        `raised` and then aborts is also evaluated without its ending."""
        start, has_abort, _ = rule.read_text().partition("if let Some((carrier, _)) = (declassify raised")
        if not has_abort:
            return self.evaluate(rule, *change)
        (self.folder / "start.bh").write_text(start + "output raised to all; }")
        return self.evaluate(rule, *change), self.evaluate("start.bh")

    def worlds(self):
        (self.folder / "leaky.bh").write_text(LEAKS_BY_ITS_WORK)
        for rule in [self.folder / "leaky.bh"] if self.is_planted else [ROOT / f"examples/{name}.bh" for name in PAIRED]:
            # Two runs draw other lots, and the worlds must release the same.
            if LOT in rule.read_text():
                fixed = rule.read_text().replace(LOT, "let lot = endorse auction to {trust: all};")
                rule = self.folder / rule.name
                rule.write_text(fixed)
            inputs = self.generate(rule, "--auctions", 12, "--members", 6, "--equivocate", 0.05)
            outputs = self.evaluate(rule)
            releases = self.releases(rule)
            self.counts["aborts"] += sum(line["outcome"] == "abort" for line in outputs)
            one = self.observe(rule)
            for name, rows in inputs.items():
                for _ in range(4 * VARIATIONS):
                    other, row, through, _ = self.vary(rows)
                    # Who equivocates is public, and follows from whether two rows of one version are equal.
                    if sum(twin[:5] == row[:5] for twin in rows) > 1:
                        continue
                    if through == "value" and other != rows and self.releases(rule, name, other) == releases:
                        self.counts["secrets changed"] += 1
                        rows = other
                self.write(name, rows)
            other = self.observe(rule)
            yield from (f"the two worlds of {rule.name} differ in {what}" for what in one if one[what] != other[what])


def differences(before, after):
    """Each output that differs, as its line, its name and its reader, who is None for a public one."""
    for one, other in zip(before, after):
        if (one["outcome"], one.get("guilty")) != (other["outcome"], other.get("guilty")):
            yield one, "the abort", None
        elif one["outcome"] == "result":
            for reader in None, *(one["private"] | other["private"]):
                ones, others = (line["private"].get(reader, {}) if reader else line["public"] for line in (one, other))
                yield from ((one, name, reader) for name in ones | others if ones.get(name, ...) != others.get(name, ...))


def loosened(source):
    """The rule without one of its `declassify`, or with one of its outputs for all."""
    for found in re.finditer(r"declassify ([^;]*?) to {read:[^}]*}", source):
        yield f"{source[: found.start()]}({found[1]}){source[found.end() :]}"
    for found in re.finditer(r"(output \w+ to )(?!all|each)([\w|. ]+)", source):
        yield f"{source[: found.start()]}{found[1]}all {source[found.end() :]}"


def main():
    names = ["explain", "layouts", "worlds"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=ROOT / "target/release", help="where the binary is")
    parser.add_argument("--only", nargs="+", choices=names, default=names)
    parser.add_argument("--plant", action="store_true", help="succeed only if each check reports its fault")
    arguments = parser.parse_args()
    failures = 0
    for name in arguments.only:
        with tempfile.TemporaryDirectory() as folder:
            checks = Checks(arguments.bin.resolve() / "bulkhead", Path(folder), arguments.plant)
            found = list(dict.fromkeys(getattr(checks, name)()))
        counts = ", ".join(f"{count} {what}" for what, count in checks.counts.items())
        print(f"{'BROKEN' if found else 'ok':6} {name}: {counts}", *found[:20], sep="\n    ", flush=True)
        failures += bool(found) != arguments.plant
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
