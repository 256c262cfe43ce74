# Mended: the product behaved rightly
"""The laptop has cancelled 30 loads. The office disowns a lost phone, which voids those cancellations. Its note names 20 of them,
and no list has the rest. The owner cancels again what is named, and 10 cancelled loads go to auction.

Control: 20 loads.
"""

import json
import time

from lib import CONTROL, Agent, lane_load, main, until


def case(x):
    code = x.account("office", "shipper")
    x.device("phone", code)
    x.device("laptop", code)
    office, laptop, carrier = Agent(x, "office"), Agent(x, "laptop"), x.bare("carrier-0")
    names = [f"PO-{it}" for it in range(10, 30 if CONTROL else 40)]
    office.must("POST", "loads?first_round=2", [{"reference": it} | lane_load(100) for it in names])
    x.close(office, laptop, carrier)
    laptop.must("POST", "loads/cancel", names)
    x.run("account", "office", "remove-device", "phone", given=code)
    time.sleep(3)
    until("the agents have their new key", lambda: office.window() and laptop.window())
    told = json.dumps(office.must("POST", "account/disown"))
    for agent in (office, laptop):
        told += json.dumps(agent.must("GET", "rounds/1/loads"))
    office.must("POST", "loads/cancel", [it for it in names if it in told])
    x.close(office, laptop, carrier)
    listed = carrier.auctions(2)
    return listed and f"{len(listed)} loads whose cancellations were voided are in auction, and nothing named them"


main(case, "examples/lane.bh", "--members", 1)
