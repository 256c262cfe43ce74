# Mended: the product behaved rightly
"""After `disown`, the manual says to send one's bids again. The carrier runs the same command, with its `--request-name`.
It prints `saved` and exits with 0, but the bid is void, and the load stays unsold.

Control: the command is run again without the name.
"""

import json
import time

from lib import CONTROL, Agent, Unstaged, lane_load, lane_offer, main, until


def case(x):
    code = x.account("office", "carrier")
    x.device("phone", code)
    office, shipper = Agent(x, "office"), x.bare("shipper-0")
    shipper.must("PUT", "loads/PO-1", lane_load(100))
    x.close(office, shipper)
    office.auctions(1)
    bid = ["bidder", "office", "--round", 1, "bid", "offers", 0, json.dumps(lane_offer(50000))]
    name = ["--request-name", "morning"]
    x.show(*bid, *name)
    x.run("account", "office", "remove-device", "phone", given=code)
    time.sleep(3)
    until("the agent has its new key", office.window)
    if x.show("bidder", "office", "disown")[0]:
        raise Unstaged("it was not disowned")
    status, out, _ = x.show(*bid, *([] if CONTROL else name))
    office.tell("GET", "rounds/1/bids")
    x.close(office, shipper)
    office.await_results(1)
    return status == 0 and not office.awards() and f"the only bid was answered {out}, and won nothing"


main(case, "examples/lane.bh", "--members", 1)
