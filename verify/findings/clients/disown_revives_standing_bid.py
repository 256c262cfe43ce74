# Open: the standing bid won a load that this very folder had
"""A carrier withdraws all its bids of the round at the office, removes its lost phone, and disowns it. The office's standing bid
then bids again by itself, and wins what was withdrawn.

--drop: the carrier has dropped an offer instead, and the standing bid confirms it.
Control: the phone is removed, but not disowned.
"""

import sys
import time

from lib import CONTROL, Agent, Unstaged, freight_load, freight_offer, main, say, until

DROP = "--drop" in sys.argv


def case(x):
    code = x.account("office", "carrier")
    x.device("phone", code)
    office, shipper = Agent(x, "office"), x.bare("shipper-0")
    office.must(
        "PUT",
        "standing-bids/lane?unmatched=true",
        {"input": "offers", "value": freight_offer("500"), "limits": {}, "expires": "2099-01-01T00:00:00Z", "wins_max": 5},
    )
    shipper.must("PUT", "loads/PO-1", freight_load(100))
    x.close(office, shipper)
    x.close(office, shipper)

    def has(name):
        return any(it["input"] == name and it["status"] == "saved" for it in office.get("rounds/1/bids") or [])

    until("it has bid", lambda: has("offers"))
    if DROP:
        x.close(office, shipper)
        until("it has confirmed", lambda: has("confirm"))
        office.must("POST", "rounds/1/drop", [0])
    else:
        office.must("DELETE", "rounds/1/bids")
    x.run("account", "office", "remove-device", "phone", given=code)
    time.sleep(3)
    until("the agent has its new key", office.window)
    if not CONTROL and x.show("bidder", "office", "disown")[0]:
        raise Unstaged("it was not disowned")
    for _ in range(1 if DROP else 2):
        time.sleep(4)
        say([(it["input"], it["status"], it["withdrawn"], it["value"]) for it in office.get("rounds/1/bids")])
        x.close(office, shipper)
    office.await_results(1, 1)
    return office.awards() and "the standing bid won a load that this very folder had " + ("dropped" if DROP else "withdrawn from")


main(case, "examples/freight_confirmed.bh", "--members", 1)
