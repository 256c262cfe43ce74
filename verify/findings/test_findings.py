#!/usr/bin/env python3
"""Runs the scripts in the folders beside it, each of which stages a bug on real processes. An open one is expected to fail.

Usage: test_findings.py [--long | FOLDER/SCRIPT.py...]. README.md says what a script's header means.
"""

import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
IN_OWN_NETWORK = ["unshare", "--net", "--mount", "sh", "-c", 'ip link set lo up && nft list tables && exec "$@"', "-"]
CORES_FOR_A_CLUSTER = 4
SECONDS_MAX = 900
BUG_SHOWS = 1
VERDICTS = "(?:Open|Mended)"


def header(script, key):
    found = re.search(rf"^# {key}: (.*)", script.read_text(), re.MULTILINE)
    return found and found[1]


def run(script):
    """Returns the script's exit code and all that it printed."""
    environment = {"BIN": str(ROOT / "target/debug")} | os.environ
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen([*IN_OWN_NETWORK, sys.executable, "-B", script], cwd=ROOT, env=environment, start_new_session=True, **pipes) as process:
        try:
            output, _ = process.communicate(timeout=SECONDS_MAX)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGTERM)
            output, _ = process.communicate()
    return process.returncode, output


def goes_as_expected(script):
    name = script.relative_to(HERE)
    needed = header(script, "Needs")
    if needed and needed not in os.environ:
        print(f"{name}: skipped, since {needed} is not set\n", end="", flush=True)
        return True
    start = time.monotonic()
    code, output = run(script)
    is_open = bool(header(script, "Open"))
    # Python exits with 1 for any exception, so the code alone does not show the bug.
    if code == (BUG_SHOWS if is_open else 0) and re.search(header(script, VERDICTS), output):
        print(f"{name}: {'expected failure' if is_open else 'ok'}, after {time.monotonic() - start:.0f} s\n", end="", flush=True)
        return True
    print(f"{name}: {'DID NOT SHOW ITS BUG' if is_open else 'FAILED'}, and exited with {code}:\n{output}\n", end="", flush=True)
    return False


def main():
    if subprocess.run([*IN_OWN_NETWORK, "true"], capture_output=True).returncode:
        print("All are skipped, since they need root, iproute2 and nftables.")
        return 0
    is_long = sys.argv[1:] == ["--long"]
    if sys.argv[1:] and not is_long:
        scripts = [HERE / name for name in sys.argv[1:]]
    else:
        scripts = [it for it in sorted(HERE.glob("*/*.py")) if header(it, VERDICTS) and bool(header(it, "Long")) == is_long]
    with ThreadPoolExecutor(max(1, os.cpu_count() // CORES_FOR_A_CLUSTER)) as pool:
        outcomes = list(pool.map(goes_as_expected, scripts))
    print(f"{sum(outcomes)} of {len(outcomes)} went as expected")
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
