#!/usr/bin/env python3
"""Runs each shell script beside it as a test. A script stages one fault on real processes: see `lib.sh`.

A script with a line `# Open: MESSAGE` shows a bug that is not mended yet. It is expected to fail, and with that very message.
Arguments name the scripts to run, without `.sh`.
"""
import os
import re
import signal
import subprocess
import sys
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SCRIPTS = {path.stem: path for path in sorted(Path(__file__).resolve().parent.glob("*.sh")) if path.stem != "lib"}
CORES_FOR_A_CLUSTER = 5
SECONDS_MAX = 900
CANNOT_RUN_HERE = 77


def run(script):
    """Returns the script's exit code and all that it printed."""
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(["bash", script], cwd=ROOT, start_new_session=True, **pipes) as process:
        try:
            output, _ = process.communicate(timeout=SECONDS_MAX)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGTERM)
            output, _ = process.communicate()
    return process.returncode, output


def test_of(script, outcome):
    open_bug = re.search(r"^# Open: (.*)", script.read_text(), re.MULTILINE)

    def finished(case):
        code, output = outcome.result()
        if code == CANNOT_RUN_HERE:
            case.skipTest(output.strip())
        return code, output

    def holds(case):
        code, output = finished(case)
        case.assertEqual(code, 0, output)

    @unittest.expectedFailure
    def shows_its_bug(case):
        code, output = finished(case)
        if code == 1 and f"BUG: {open_bug[1]}" in output:
            case.fail(open_bug[1])
        # Any exception would pass for the expected failure, so every other end must be an unexpected success.
        print(f"{script.name} did not show its bug, and exited with {code}:\n{output}", file=sys.stderr)

    return shows_its_bug if open_bug else holds


def main():
    names = sys.argv[1:] or SCRIPTS
    with ThreadPoolExecutor(max(1, os.cpu_count() // CORES_FOR_A_CLUSTER)) as pool:
        tests = {f"test_{name}": test_of(SCRIPTS[name], pool.submit(run, SCRIPTS[name])) for name in names}
        suite = unittest.defaultTestLoader.loadTestsFromTestCase(type("Scenarios", (unittest.TestCase,), tests))
        return 0 if unittest.TextTestRunner(verbosity=2).run(suite).wasSuccessful() else 1


if __name__ == "__main__":
    sys.exit(main())
