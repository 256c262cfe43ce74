# Open: BUG: a standing bid with a cap of 2 has won
"""A standing bid with a cap of 2 has won 2, and is `backed_up`. Its machine dies. The carrier's program starts an agent on another device
of the account, and puts the same standing bid there as soon as that answers. The count starts from 0, and it wins 2 more.

`new` is a device that is added after the loss. With --spare it is one that has run once before the standing bid was made.
Control: the program waits until the new device lists the standing bid.
"""

import sys
import time

from lib import CONTROL, Agent, lane_load, lane_offer, main, say, until


def case(x):
    code = x.account("office", "carrier")
    office, shipper = Agent(x, "office"), x.bare("shipper-0")
    if "--spare" in sys.argv:
        x.device("new", code)
        spare = Agent(x, "new")
        time.sleep(3)
        spare.kill()
    terms = {"input": "offers", "value": lane_offer(50000), "limits": {"miles": {"max": 900}}, "expires": "2099-01-01T00:00:00Z", "wins_max": 2}
    office.must("PUT", "standing-bids/lane?unmatched=true", terms)
    shipper.must("POST", "loads?last_round=9", [{"reference": it} | lane_load(100) for it in range(6)])
    x.close(office, shipper)
    until("it has bid", lambda: [it["status"] for it in office.get("rounds/1/bids")] == ["saved"] * 2)
    x.close(office, shipper)
    until("it is full and backed up", lambda: [(it["state"], it["backed_up"]) for it in office.get("standing-bids")] == [("full", True)])
    office.kill()
    if "--spare" not in sys.argv:
        x.device("new", code)
    new = Agent(x, "new", start=False)
    new.start(wait=False)
    if CONTROL:
        until("the new device has it", lambda: new.get("standing-bids"))
    elif "--spare" in sys.argv:
        time.sleep(5)
    answer = until("it is put", lambda: (it := new.ask("PUT", "standing-bids/lane?unmatched=true", terms))[0] == 200 and it[1], pause=0.02)
    say("the new device has it with", {it: answer[it] for it in ("won", "uncounted_round")})
    time.sleep(12)
    x.close(new, shipper)
    new.await_results(2)
    won = len(new.awards())
    return won > 2 and f"a standing bid with a cap of 2 has won {won} loads"


main(case, "examples/lane.bh", "--members", 1)
