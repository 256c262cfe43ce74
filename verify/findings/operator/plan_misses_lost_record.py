# Open: the winner asks for round 1:
# Long: it resumes a cluster
"""A plan calls a round kept although the only copy of its record is damaged. Two survivors were down since before that round.
--control: nothing is damaged. --recent: the damaged record is among the latest 16, and the plan names it."""

import glob
import re
import sys
import time
from pathlib import Path

from ops import ALL, CONTROL, main, say

RECENT = "--recent" in sys.argv


def case(s):
    s.found()
    s.admin("deploy", s.checkout / "examples/lane.bh", "--shards", 1)
    s.admit("lane", "carrier-0", "shipper-0")
    s.run("bidder", "lane-shipper-0", "--round", 1, "post", 17, '{"miles": 500}')
    s.admin("close", "lane")
    s.run("bidder", "lane-shipper-0", "results")
    s.stop(5, 6)
    s.run("bidder", "lane-shipper-0", "--round", 1, "bid", "terms", 0, '{"reserve": 150000, "max_transit": 48}')
    s.run("bidder", "lane-carrier-0", "--round", 1, "bid", "offers", 0, '{"linehaul": 90000, "fuel": 40, "transit": 30}')
    for r in range(1, 8 if RECENT else 20):
        s.admin("close", "lane", "--round", r)
        s.run("bidder", "lane-shipper-0", "--round", r, "results")
    time.sleep(2)
    s.power_off(*ALL)
    s.lose_disks(0, 1, 2, 3)
    [path] = [it for it in glob.glob("operator-4/worker-0/journal-record-*/*") if re.search(r"r1-s", it)]
    if not CONTROL:
        data = bytearray(Path(path).read_bytes())
        data[4096 + 100] ^= 1
        Path(path).write_bytes(data)
    plan = s.resume([4, 5, 6])
    say(plan)
    s.start(*ALL)
    s.ready(*ALL, patience=150)
    code, out, err = s.attempt("bidder", "lane-carrier-0", "--round", 1, "results", timeout=90)
    say("the winner asks for round 1:", code, out[:300], err)
    return int("carrier-0" not in out and "LOST" not in plan)


main(case)
