#!/usr/bin/env python3
"""Shows that the trials of trials.py can fail: each must report a bug that is planted for it.

It builds one copy of this tree that has all the bugs, each switched on by BULKHEAD_PLANT. That build also writes down
every frame that a node receives, so `frames` plants nothing, and has `planted-prices` search those too.
"""
import argparse
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from faults import CHECKS
from releases import build_edited

# For each: the trial, what it must then say, and the edits as releases.py has them. ON is true while the bug is on.
PLANTS = {
    "frames": ("planted-prices", "the frames that workers got", [(
        "host/src/link.rs",
        "        Poll::Ready(frame.ok())\n",
        """        if let (Ok(frame), Ok(path)) = (&frame, std::env::var("BULKHEAD_FRAMES")) {
            let path = format!("{path}-{}", std::env::args().nth(1).unwrap());
            let mut file = std::fs::File::options().append(true).create(true).open(path).unwrap();
            std::io::Write::write_all(&mut file, frame).unwrap();
        }
        Poll::Ready(frame.ok())
""",
    )]),
    "frames-in-the-log": ("planted-prices", "in the logs there is", [(
        "host/src/link.rs",
        "        if frame.is_err() {",
        """        if let Ok(frame) = &frame && ON && frame.len() < 4096 && std::env::args().nth(1).unwrap() == "control" {
            tracing::debug!("{:?}", &frame[..].iter().map(|byte| format!("{byte:02x}")).collect::<String>());
        }
        if frame.is_err() {""",
    )]),
    "own-clock": ("a-fast-clock-and-early-seal", "BROKEN nothing_before_the_close", [
        ("intake/src/outage.rs", "have_peers_sealed || self.checked_clock", "ON || have_peers_sealed || self.checked_clock"),
    ]),
    "four-approvals": ("too-few-approvals", "four approvals were enough", [
        ("protocol/src/ledger/motions.rs", "standing.count() >=", "standing.count() + usize::from(ON) >="),
        ("protocol/src/motion.rs", "self.approvals.len() <", "self.approvals.len() + usize::from(ON) <"),
        ("control/src/node/motions.rs", "pending.approvals.len() < quorum", "pending.approvals.len() + usize::from(ON) < quorum"),
    ]),
    "late-revocation": ("too-few-approvals", "a revoked party had a bid saved", [
        ("intake/src/receipts.rs", "admission.is_barred(", "!ON && admission.is_barred("),
    ]),
    "stall-is-fatal": ("a-stalled-window", "was not saved", [
        ("worker/src/shard/lifecycle.rs", "if !self.context.release.has_circuits(wanted) {", "if !self.context.release.has_circuits(wanted) && ON { std::process::exit(1); }\n        if !self.context.release.has_circuits(wanted) {"),
    ]),
    "nobody-displaced": ("idle-connections", "no descriptor for its disk", [
        ("host/src/real/sockets.rs", "table.displace(self.sockets_max);", "if ON { None } else { table.displace(self.sockets_max) };"),
    ]),
    "no-token": ("strangers-at-the-agent", "a stranger got 400", [
        ("agent/src/guard.rs", "if guard.has_token(", "if ON || guard.has_token("),
    ]),
    "any-server": ("wrong-keys", "a caller took a node with another key", [
        ("host/src/wire/tls.rs", "if is_expected ||", "if ON || is_expected ||"),
    ]),
}


def build(folder):
    edits = []
    for name, (*_, own_edits) in PLANTS.items():
        is_on = f'std::env::var("BULKHEAD_PLANT").is_ok_and(|it| it == "{name}")'
        edits += [(path, old, new.replace("ON", is_on)) for path, old, new in own_edits]
    built = build_edited(folder / "tree", edits, "--bins")
    for name in "bulkhead", "bulkhead-lab":
        shutil.copy(built / name, folder)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--only", nargs="*", choices=PLANTS, default=PLANTS, metavar="NAME", help=", ".join(PLANTS))
    parser.add_argument("--keep", type=Path, metavar="DIR", help="keep the build here, or use the one that is there")
    arguments = parser.parse_args()
    failures = 0
    with tempfile.TemporaryDirectory() as scratch:
        folder = (arguments.keep or Path(scratch)).resolve()
        if not (folder / "bulkhead-lab").exists():
            build(folder)
        for name in arguments.only:
            trial, words, _ = PLANTS[name]
            command = [sys.executable, CHECKS / "trials.py", "--bin", folder, "--only", trial, "--out", Path(scratch) / name]
            run = subprocess.run(command, env=os.environ | {"BULKHEAD_PLANT": name}, stdout=subprocess.PIPE, text=True)
            is_as_due = words in run.stdout and (run.returncode == 1) == (name != "frames")
            failures += not is_as_due
            print(f"{'as due' if is_as_due else 'WRONG'}: {name}\n{run.stdout}", flush=True)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
