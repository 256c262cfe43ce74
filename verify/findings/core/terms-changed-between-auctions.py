# Open: its rounds and reserves
"""A load is to run in every third round, and to end after its third auction with changed terms. Its shipper raises the
reserve in each round in which the load waits. The load then runs in every second round, and never ends.

With --control the shipper raises it in each of the load's auctions.
"""

from by_hand import Market
from rig import say, script


def play(is_control):
    market = Market("sum.bh")

    def terms(reserve):
        return {"terms": {"reserve": reserve, "max_transit": 48}}

    market.must_send(market.shipper, "PUT", "loads/PO-1?every=3&last_round=40", {"parameters": {"miles": 500}, "inputs": terms(1000)})
    market.close()
    runs = {}
    while market.round < 15:
        state = market.shipper.get("loads/PO-1")["state"]
        if state == ("open" if is_control else "waiting"):
            market.send(market.shipper, "PUT", "loads/PO-1/terms", terms(1000 + market.round))
        for result in market.close():
            runs[market.round - 1] = result["public"]["reserve"]
    changed, rounds = sum(it != 1000 for it in runs.values()), list(runs)
    say("its rounds and reserves:", runs, "and it is", market.shipper.get("loads/PO-1")["state"])
    return int(changed > 3 or any(later - earlier < 3 for earlier, later in zip(rounds, rounds[1:], strict=False)))


script(play)
