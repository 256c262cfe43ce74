#!/usr/bin/env python3
"""Divides Rust's tests into the sets `simulated` and `real`, which `make ci` runs, and `long`, which `make long` runs.

    sets.py SET                     prints that set's filter for nextest
    sets.py --check COMMAND...      fails unless each test is in exactly one set. COMMAND is nextest's that lists the tests
"""

import json
import subprocess
import sys
from collections import Counter
from fnmatch import fnmatchcase
from pathlib import Path

LONG_TESTS = Path(__file__).resolve().parents[1] / ".config/long-tests.txt"

# A test's program, and its name.
Test = tuple[str, str]


def long_patterns() -> list[Test]:
    lines = [line.split() for line in LONG_TESTS.read_text().splitlines() if line and not line.startswith("#")]
    return [(program, name) for program, name in lines]


def filters() -> dict[str, str]:
    long = " | ".join(f"(binary_id(={program}) & test(#{name}))" for program, name in long_patterns())
    return {"simulated": f"not group(real) & not ({long})", "real": f"group(real) & not ({long})", "long": long}


def listed(command: list[str], expression: str, *options: str) -> set[Test]:
    output = subprocess.check_output([*command, "--message-format=json", "-E", expression, *options])
    return {
        (program, name)
        for program, suite in json.loads(output)["rust-suites"].items()
        for name, test in suite["testcases"].items()
        if test["filter-match"]["status"] == "matches"
    }


def check(command: list[str]) -> int:
    every = listed(command, "all()", "--run-ignored=all", "--ignore-default-filter")
    sets = {name: listed(command, expression) for name, expression in filters().items()}
    counts = Counter(test for tests in sets.values() for test in tests)
    faults = [f"{' '.join(test)} is in {counts[test]} sets" for test in sorted(every) if counts[test] != 1]
    for program, pattern in long_patterns():
        if not any(owner == program and fnmatchcase(name, pattern) for owner, name in every):
            faults.append(f"{LONG_TESTS.name} has {program} {pattern}, which names no test")
    print(*faults, f"{len(every)} tests: " + ", ".join(f"{len(tests)} {name}" for name, tests in sets.items()), sep="\n")
    return 1 if faults else 0


if __name__ == "__main__":
    if sys.argv[1] == "--check":
        sys.exit(check(sys.argv[2:]))
    print(filters()[sys.argv[1]])
