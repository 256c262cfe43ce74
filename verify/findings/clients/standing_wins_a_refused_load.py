# Open: and its standing bid has won
"""A carrier withdraws its standing bid's offer from one load, and drops another. Both loads run again by themselves, under the same ids.
The standing bid then bids on both, confirms both, and wins them.

Control: the loads run only once.
"""

import time

from lib import CONTROL, freight_load, freight_offer, main, say, until


def case(x):
    shipper, carrier = x.bare("shipper-0"), x.bare("carrier-0")
    carrier.must(
        "PUT",
        "standing-bids/lane?unmatched=true",
        {"input": "offers", "value": freight_offer("500.00"), "limits": {}, "expires": "2099-01-01T00:00:00Z", "wins_max": 5},
    )
    shipper.must("POST", f"loads?last_round={1 if CONTROL else 9}", [{"reference": it} | freight_load(100 + it) for it in range(2)])

    def close():
        return x.close(shipper, carrier)

    def saved(number, name):
        return len([it for it in carrier.get(f"rounds/{number}/bids") if it["input"] == name and it["status"] == "saved"])

    close(), close()
    refused = [it["load"] for it in carrier.auctions(1)]
    until("it has bid", lambda: saved(1, "offers") == 2)
    carrier.must("DELETE", "rounds/1/bids/offers/0/0")
    close()
    until("it has confirmed", lambda: saved(1, "confirm"))
    carrier.must("POST", "rounds/1/drop", [1])
    close()
    carrier.auctions(2)
    time.sleep(6), close(), time.sleep(6), close()
    carrier.await_results(2, 1)
    say("events:", [(it["type"], it["data"]["round"], it["data"]["load"]) for it in carrier.events()])
    won = sorted(it["load"] for it in carrier.awards())
    return won and f"the carrier withdrew from load {refused[0]} and dropped load {refused[1]}, and its standing bid has won {won}"


main(case, "examples/freight_confirmed.bh", "--members", 1)
