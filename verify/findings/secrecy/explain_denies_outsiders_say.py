# Open: THE BUG SHOWS
"""`explain examples/freight.bh` says that no party outside a network has a say in a private load through `offers`. An
outsider's offer on an open load decides who wins the private one. With --control the outsider sends no offer in either round."""

import os

from market import CONTROL, main

HEAD = "reference,network,origin,destination,distance,pickup,equipment,weight,terms.reserve,terms.max_transit\n"


def offer(price):
    return dict(linehaul=price, fuel="0", transit=10, trailer="Van", payload=40000, available="2027-01-01")


def case(m):
    claim = [it.strip() for it in m.run("explain", os.path.abspath("examples/freight.bh")).stdout.splitlines() if "or has a say in it through" in it]
    print("explain says:", *claim)
    if not claim:
        return False
    m.up("examples/freight.bh", "freight")
    m.shipper("shipper-0", "network", "add", "trusted", "carrier-0", "carrier-1")
    winners = []
    for round, outsider_bids in [(2, False), (5, not CONTROL)]:
        # The open load is posted a round sooner, so that it comes first and takes the only truck.
        for name, network in [("A", ""), ("B", "trusted")]:
            row = f"{name}{round},{network},Norfolk,Dallas,100,2099-01-01,Van,1000,900.00,48\n"
            m.shipper("shipper-0", "add", m.write("loads.csv", HEAD + row), "--first-round", round)
            m.close()
        m.bid("carrier-0", round, "fleet", 0, {"trucks": 1})
        m.bid("carrier-0", round, "offers", 0, offer("500"))
        m.bid("carrier-0", round, "offers", 1, offer("500"))
        m.bid("carrier-1", round, "offers", 1, offer("600"))
        if outsider_bids:
            m.bid("carrier-2", round, "offers", 0, offer("400"))
        m.close()
        winners.append(m.bidder("shipper-0", "--round", round, "results")[1]["private"]["shipper-0"]["winner"])
        print(f"the outsider {'bids' if outsider_bids else 'does not bid'} on the open load, and the private one goes to {winners[-1]}")
    return winners[0] != winners[1]


main(case)
