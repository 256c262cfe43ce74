# Mended: the product behaved rightly
"""The office has a saved cancellation and a saved new load. It removes a lost phone, and disowns it. The answer is 202, and the
disowning is saved a moment later. Nothing is sent again and nothing is named: the cancelled load is awarded, and the new one is gone.

By default the 202 comes from `wait_ms=0`. With --outage it comes with the default wait, from three operators that are paused.
Control: the default wait, and no fault.
"""

import signal
import sys
import time

from lib import CONTROL, Agent, lane_load, lane_offer, main, say, until


def case(x):
    code = x.account("office", "shipper")
    x.device("phone", code)
    office, carrier = Agent(x, "office"), x.bare("carrier-0")
    office.must("PUT", "loads/OLD?first_round=2", lane_load(100))
    x.close(office, carrier)
    carrier.auctions(1)
    office.must("DELETE", "loads/OLD", codes=(202,))
    office.must("PUT", "loads/NEW", lane_load(200))
    x.run("account", "office", "remove-device", "phone", given=code)
    time.sleep(3)
    until("the agent has its new key", office.window)
    if "--outage" in sys.argv:
        office.must("PUT", "loads/LATER?first_round=9", lane_load(300))
        x.signal([0, 1, 2], signal.SIGSTOP)
        _, answer = office.tell("POST", "account/disown")
        x.signal([0, 1, 2], signal.SIGCONT)
    else:
        answer = office.must("POST", "account/disown" + ("" if CONTROL else "?wait_ms=0"), codes=(200, 202))
    time.sleep(6)
    x.close(office, carrier)
    listed = carrier.auctions(2)
    say("round 2 lists", listed)
    for it in listed:
        carrier.must("PUT", f"rounds/2/bids/offers/{it['auction']}/0", lane_offer(50000))
    x.close(office, carrier)
    office.await_results(2)
    awarded = [it["reference"] for it in office.awards()]
    say("awarded:", awarded, "events:", [(it["type"], it["data"]["reference"]) for it in office.events()])
    return awarded != ["NEW"] and not answer.get("notes") and f"OLD was cancelled and NEW was saved, no note named them, and the awards are {awarded}"


main(case, "examples/lane.bh", "--members", 1)
