# Mended: after the pause:
# Long: it takes minutes
"""After a resumption whose plan keeps every round, the one survivor that has the old records is paused. Bidders are then told that those rounds are lost.
--control: it is not paused."""

import glob
import re
import signal
import time
from pathlib import Path

from ops import ALL, CONTROL, Unstaged, main, say, until


def case(s):
    s.found()
    s.admin("deploy", s.checkout / "examples/lane.bh", "--shards", 1)
    s.admit("lane", "carrier-0", "shipper-0")
    s.stop(5, 6)
    for r in range(30):
        if r == 14:
            s.run("bidder", "lane-shipper-0", "--round", 15, "post", 17, '{"miles": 500}')
        if r == 15:
            s.run("bidder", "lane-shipper-0", "--round", r, "bid", "terms", 0, '{"reserve": 150000, "max_transit": 48}')
            s.run("bidder", "lane-carrier-0", "--round", r, "bid", "offers", 0, '{"linehaul": 90000, "fuel": 40, "transit": 30}')
        s.admin("close", "lane", "--round", r)
        s.run("bidder", "lane-shipper-0", "--round", r, "results")
    time.sleep(3)
    s.power_off(*ALL)
    s.lose_disks(0, 1, 2, 3)
    plan = s.resume([4, 5, 6])
    say(plan.split("WARNING")[0])
    s.start(*ALL)
    others = [n for n in ALL if n != 4]
    if not CONTROL:
        until(
            "five have recovered",
            lambda: sum(bool(re.search("intake-from-.* shard=d0-r31", Path(f"w{n}.0.log").read_text())) for n in others) >= 5,
            pause=0.002,
        )
        s.procs["w4.0"].send_signal(signal.SIGSTOP)
        if any(glob.glob(f"operator-{n}/worker-0/journal-record-d0-r15-*") for n in others):
            raise Unstaged("the record was fetched first")
    until("the others serve", lambda: all("serving 1 of 1" in s.status_text(n) for n in others), 150, 3)

    def ask():
        return s.attempt("bidder", "lane-carrier-0", "--round", 15, "results", timeout=90)

    first = ask()
    say("the winner asks:", first)
    s.procs["w4.0"].send_signal(signal.SIGCONT)
    say("after the pause:", until("it turns up", lambda: "carrier-0" in ask()[1], pause=3))
    return int("lost" in first[2])


main(case)
