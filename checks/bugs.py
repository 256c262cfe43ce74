#!/usr/bin/env python3
"""Plants the bugs of bugs/*.patch one at a time in a copy of the tree, and names the tests that catch each.

A patch starts with a `Bug:` line and a `Check:` line, which is the cheapest command that should fail. A bug counts
as caught only if that command passes without it, and with it builds and then fails a test.
"""
import argparse
import re
import subprocess
import sys
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
PATCHES = {path.stem: path for path in sorted((ROOT / "checks/bugs").glob("*.patch"))}


def copy_tree(tree):
    """Writes only the files that differ, so that Cargo builds no more than it must."""
    files = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard", "-z"], cwd=ROOT, text=True)
    for name in filter(lambda name: (ROOT / name).is_file(), files.split("\0")):
        content, copy = (ROOT / name).read_bytes(), tree / name
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
    for copy in tree.glob("crates/**/*.rs"):
        if not (ROOT / copy.relative_to(tree)).exists():
            copy.unlink()


def run(command, tree):
    return subprocess.run(command, cwd=tree, capture_output=True, text=True, check=False)


@cache
def passes_unharmed(check, tree):
    return run(check.split(), tree).returncode == 0


def try_bug(patch, tree):
    """Returns whether the bug was caught, and by which tests or why not."""
    check = re.search(r"^Check: (.*)", patch.read_text(), re.MULTILINE)[1]
    copy_tree(tree)
    if not passes_unharmed(check, tree):
        return False, f"`{check}` fails without it"
    if run(["patch", "--force", "--no-backup-if-mismatch", "-p1", "-i", patch], tree).returncode:
        return False, "the patch no longer applies"
    outcome = run(check.split(), tree)
    failed = re.findall(r"^test (\S+) \.\.\. FAILED", outcome.stdout, re.MULTILINE)
    if not failed:
        return False, f"`{check}` passes" if outcome.returncode == 0 else f"no test ran:\n{outcome.stderr[-1000:]}"
    return True, ", ".join(sorted(failed))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="+", choices=PATCHES, default=PATCHES, metavar="NAME", help=", ".join(PATCHES))
    parser.add_argument("--tree", type=Path, default=ROOT / "target/bugs", help="where the copy is kept and built")
    arguments = parser.parse_args()
    missed = 0
    for name in arguments.only:
        caught, how = try_bug(PATCHES[name], arguments.tree)
        print(f"{'caught' if caught else 'MISSED'} {name}: {how}", flush=True)
        missed += not caught
    print(f"{len(arguments.only) - missed} of {len(arguments.only)} bugs caught")
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
