# Open: BUG: `disown` was saved with no note
"""A thief posts a load and cancels one of the owner's while a round takes bids. The owner removes the device and disowns it in
the same round's stage for confirming. That is answered `saved` with no note, but both of the thief's rows take effect afterwards.

Control: the owner disowns it one stage sooner.
"""

import time

from lib import CONTROL, Agent, freight_load, freight_offer, main, say, until


def case(x):
    code = x.account("office", "shipper")
    x.device("stolen", code)
    office, thief, carrier = Agent(x, "office"), Agent(x, "stolen"), x.bare("carrier-0")
    office.must("PUT", "loads/PO-1?last_round=9", freight_load(100))
    x.close(office, thief, carrier), x.close(office, thief, carrier)
    carrier.auctions(1)
    thief.must("PUT", "loads/SHAM", freight_load(666, reserve="9999.00"))
    thief.must("DELETE", "loads/PO-1", codes=(202,))
    if not CONTROL:
        x.close(office, carrier)
    x.run("account", "office", "remove-device", "stolen", given=code)
    time.sleep(3)
    say("the open window is", until("the agent has its new key", office.window))
    answer = office.ask("POST", "account/disown")
    say("disown ->", answer)
    while carrier.window() < (2, 0):
        x.close(office, carrier)
    listed = {it["parameters"]["distance"]: it["auction"] for it in carrier.auctions(2)}
    if 666 in listed:
        carrier.must("PUT", f"rounds/2/bids/offers/{listed[666]}/0", freight_offer("500.00"))
        x.close(office, carrier)
        carrier.await_results(2)
        carrier.must("POST", "rounds/2/confirm", [listed[666]])
        x.close(office, carrier)
        office.await_results(2, 1)
    events = [(it["type"], it["data"]["reference"], it["data"].get("outputs", {}).get("price")) for it in office.events()]
    say("events:", events)
    is_told = answer[0] != 200 or all(it in str(answer[1].get("notes")) for it in ("SHAM", "PO-1"))
    return (
        list(listed) != [100] and not is_told and f"`disown` was saved with no note in round 1, and round 2 lists the distances {list(listed)} instead of [100]"
    )


main(case, "examples/freight_confirmed.bh", "--members", 1)
