# Open: "winner": ?null
# Long: it resumes a cluster
"""Operators that have lost only their workers' disks count as whole survivors in a plan, so it promises all that was saved, without a warning.
Operators 5 and 6 are down while a bid is saved. 0 to 4 then lose their workers' disks, and 0 and 1 their control nodes' too.
--control: operator 4 keeps its worker's disk."""

import os
import re
import shutil
import time

from ops import ALL, CONTROL, main, say, until


def case(s):
    s.found()
    s.admin("deploy", s.checkout / "examples/lane.bh")
    s.admit("lane", "carrier-0", "shipper-0")
    s.run("bidder", "lane-shipper-0", "--round", 1, "post", 17, '{"miles": 500}')
    s.admin("close", "lane")
    s.run("bidder", "lane-shipper-0", "results")
    s.run("bidder", "lane-shipper-0", "--round", 1, "bid", "terms", 0, '{"reserve": 150000, "max_transit": 48}')
    time.sleep(2)
    s.stop(5, 6)
    say(s.run("bidder", "lane-carrier-0", "--round", 1, "bid", "offers", 0, '{"linehaul": 90000, "fuel": 40, "transit": 30}'))
    s.power_off(*ALL)
    s.lose_disks(0, 1)
    for n in (2, 3) if CONTROL else (2, 3, 4):
        shutil.rmtree(f"operator-{n}/worker-0")
        os.mkdir(f"operator-{n}/worker-0")
    plan = s.resume([2, 3, 4, 5, 6])
    say(plan)
    s.start(*ALL)

    def going():
        for n in ALL:
            for line in s.status_text(n).splitlines():
                if "bulkhead vouch" in line:
                    say(n, line)
                    say(s.attempt(*re.search(r"bulkhead (vouch[-\w ]*\d+(?: --lost)?)", line)[1].split(), *s.access(n)))
        return all(s.is_whole(n) for n in ALL)

    until("all are ready", going, 90, 2)
    s.admin("close", "lane", "--round", 1)
    result = s.run("bidder", "lane-shipper-0", "--round", 1, "results")
    say(result)
    return int("carrier-0" not in result and "WARNING" not in plan)


main(case)
