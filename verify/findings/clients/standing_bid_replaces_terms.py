# Open: the load was saved with a reserve of 40000, and awarded at
"""A shipper has a standing bid for `terms`, as a default for loads that it posts without any. It posts a load with a reserve
of its own. The standing bid replaces that, and the load is awarded at the default.

Control: the same reserve is given by hand in the auction too, which the standing bid leaves alone.
"""

import time

from lib import CONTROL, lane_load, lane_offer, main, say


def case(x):
    shipper, carrier = x.bare("shipper-0"), x.bare("carrier-0")
    default = {"input": "terms", "value": {"reserve": 200000, "max_transit": 48}, "limits": {}, "expires": "2099-01-01T00:00:00Z", "wins_max": 100}
    shipper.must("PUT", "loads/PO-1", lane_load(100, reserve=40000))
    if not CONTROL:
        shipper.must("PUT", "standing-bids/default?unmatched=true", default)
    x.close(shipper, carrier)
    carrier.auctions(1)
    if CONTROL:
        shipper.must("PUT", "rounds/1/bids/terms/0/0", {"reserve": 40000, "max_transit": 48})
        shipper.must("PUT", "standing-bids/default?unmatched=true", default)
    carrier.must("PUT", "rounds/1/bids/offers/0/0", lane_offer(150000))
    time.sleep(3)
    shipper.tell("GET", "rounds/1/bids")
    x.close(shipper, carrier)
    shipper.await_results(1)
    say("prices:", prices := [it["outputs"]["price"] for it in shipper.awards()])
    return prices and f"the load was saved with a reserve of 40000, and awarded at {prices}"


main(case, "examples/lane.bh", "--members", 1)
