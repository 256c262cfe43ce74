# Open: the recovered folder has no standing bid
"""The office changes a standing bid. The laptop's copy is then out of date, and its owner tidies it away there.
That deletes the office's live one from the account's backup, while the office goes on showing `backed_up`. A recovered folder lacks it.

Control: the laptop's copy is left alone.
"""

import time

from lib import CONTROL, Agent, lane_load, lane_offer, main, say, until


def case(x):
    code = x.account("office", "carrier")
    office, shipper = Agent(x, "office"), x.bare("shipper-0")
    terms = {"input": "offers", "value": lane_offer(50000), "limits": {}, "expires": "2099-01-01T00:00:00Z", "wins_max": 2}
    office.must("PUT", "standing-bids/lane?unmatched=true", terms)
    until("it is backed up", lambda: office.get("standing-bids")[0]["backed_up"])
    x.device("laptop", code)
    laptop = Agent(x, "laptop")
    until("the laptop has it", lambda: laptop.get("standing-bids"))
    office.must("PUT", "standing-bids/lane?unmatched=true", terms | {"value": lane_offer(60000)})
    until("it is backed up", lambda: office.get("standing-bids")[0]["backed_up"])
    shipper.must("PUT", "loads/PO-1", lane_load(100))
    x.close(office, laptop, shipper)
    say("laptop:", laptop.get("standing-bids")[0]["hindrance"])
    if not CONTROL:
        laptop.must("DELETE", "standing-bids/lane")
    until("it has bid", lambda: any(it["status"] == "saved" for it in office.get("rounds/1/bids") or []))
    x.close(office, laptop, shipper)
    until("it has won", lambda: office.get("standing-bids")[0]["won"])
    time.sleep(5)
    say("office:", shown := [(it["state"], it["won"], it["backed_up"]) for it in office.get("standing-bids")])
    office.kill()
    laptop.kill()
    x.run("account", "new", "recover", "new", *x.address(), given=code)
    new = Agent(x, "new")
    time.sleep(10)
    say("recovered:", found := [(it["name"], it["won"]) for it in new.get("standing-bids")])
    return shown == [("bidding", 1, True)] and not found and "the office showed `backed_up`, and the recovered folder has no standing bid"


main(case, "examples/lane.bh", "--members", 1)
