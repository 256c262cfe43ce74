# Open: an empty list of awards passed for whole
"""A device is cut off for twelve rounds. A program that fails over to it gives the id of the last event that it had from the other
device, and is told with 422 that the id is of an earlier release or another market, and to start again from 0. The list of awards
is given as whole, with 200 and `has_all_awards`, though it lacks one. When the line is back, the webhook never hears of a lost bid.

Control: the line stays up.
"""

import time

from lib import CONTROL, Agent, Receiver, lane_load, lane_offer, main, say, until


def case(x):
    code = x.account("office", "carrier")
    x.device("spare", code)
    office, spare, shipper = Agent(x, "office"), Agent(x, "spare"), x.bare("shipper-0")
    receiver = Receiver()
    spare.must("PUT", "webhook", {"url": receiver.url, "lost_bids": True})
    if not CONTROL:
        spare.cut()
        until("the spare knows that it is cut off", lambda: spare.get("status")["cluster"] != "connected")
    for number in range(1, 13):
        if price := {3: 99000, 5: 50000}.get(number):
            shipper.must("PUT", f"loads/PO-{number}", lane_load(100))
        x.close(office, shipper)
        if price:
            office.auctions(number)
            office.must("PUT", f"rounds/{number}/bids/offers/0/0", lane_offer(price))
    last, wrong = office.events()[-1]["id"], []
    if spare.tell("GET", f"events?after={last}")[0] == 422:
        wrong.append("a true id got 422")
    if spare.tell("GET", "awards") == (200, []) and spare.get("status")["has_all_awards"]:
        wrong.append("an empty list of awards passed for whole")
    if not CONTROL:
        spare.heal()
    until("the webhook has the award", lambda: "award.made" in receiver.types())
    time.sleep(5)
    say("the webhook has got", receiver.types())
    if "bids.lost" not in receiver.types():
        wrong.append("the lost bid of round 3 was never told")
    return "; ".join(wrong)


main(case, "examples/lane.bh", "--members", 1)
