# Open: after its removal it won
"""A standing bid that a second device has saved again outlives a lower cap, a new price and a removal on the first.

Control: the second device has the standing bid from the backup, but does not save it again.
"""

import time

from lib import CONTROL, Agent, lane_load, lane_offer, main, say, until


def case(x):
    code = x.account("office", "carrier")
    office, shipper = Agent(x, "office"), x.bare("shipper-0")
    terms = {"input": "offers", "value": lane_offer(50000), "limits": {"miles": {"min": 1, "max": 900}}, "expires": "2099-01-01T00:00:00Z", "wins_max": 5}
    office.must("PUT", "standing-bids/lane?unmatched=true", terms)
    until("it is backed up", lambda: office.get("standing-bids")[0]["backed_up"])
    x.device("laptop", code)
    laptop = Agent(x, "laptop")
    until("the laptop has it", lambda: laptop.get("standing-bids"))
    if not CONTROL:
        laptop.must("PUT", "standing-bids/lane?unmatched=true", terms)
    x.close(office, laptop, shipper)
    wrong = []

    def play(number, references):
        for miles in references:
            shipper.must("PUT", f"loads/{miles}", lane_load(miles))
        x.close(office, laptop, shipper)
        office.auctions(number)
        time.sleep(14)
        say("bids:", [(it["auction"], it["status"], it["value"]) for it in laptop.get(f"rounds/{number}/bids")])
        x.close(office, laptop, shipper)
        office.await_results(number)
        for it in (office, laptop):
            say(it.name, [(it["state"], it["won"], it["terms"]["wins_max"], it["terms"]["value"]["linehaul"]) for it in it.get("standing-bids")])
        return [it for it in office.awards() if it["round"] == number]

    office.must("PUT", "standing-bids/lane?unmatched=true", terms | {"wins_max": 1, "value": lane_offer(80000)})
    if len(won := play(2, [101, 102, 103])) > 1:
        wrong.append(f"with a cap that was lowered to 1 it won {len(won)} loads")
    office.must("PUT", "standing-bids/lane?unmatched=true", terms)
    office.must("DELETE", "standing-bids/lane")
    if won := play(4, [104, 105]):
        wrong.append(f"after its removal it won {len(won)} loads")
    return "; ".join(wrong)


main(case, "examples/lane.bh")
