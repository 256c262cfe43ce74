# Open: No such file or directory
# Long: it tries a race up to 15 times
"""A worker that starts with a damaged record whose voucher it has yet to make exits with 1 over a journal that it has just removed itself. It is a
race, so this tries up to 15 starts.
--control: the same starts, with no damage."""

import glob
import time
from pathlib import Path

from ops import CONTROL, main, say, until


def case(s):
    s.found()
    s.admin("deploy", s.checkout / "examples/lane.bh", "--shards", 4)
    for attempt in range(15):
        s.admin("close", "lane", "--round", attempt)

        def records():
            return glob.glob(f"operator-3/worker-0/journal-record-d0-r{attempt}-*/*")

        until("it has stored the round", lambda: len(records()) == 4 and not glob.glob(f"operator-3/worker-0/journal-intake-d0-r{attempt}-*"), pause=0.02)
        s.kill("w3.0")
        for path in [] if CONTROL else records():
            data = bytearray(Path(path).read_bytes())
            data[4096 + 100] ^= 1
            Path(path).write_bytes(data)
        s.start_node("w3.0")
        time.sleep(1.5)
        until("it serves, or has ended", lambda: s.dead() or s.is_whole(3))
        if s.dead():
            say("start", attempt + 1, s.dead(), *Path("w3.0.log").read_text().splitlines()[-3:])
            return 1
    say(Path("w3.0.log").read_text().count("record-damaged"), "damaged records were noticed")
    return 0


main(case)
