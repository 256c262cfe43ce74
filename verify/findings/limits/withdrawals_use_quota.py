# Open: THE BUG SHOWS
# Long: it takes over a minute
"""Withdrawals, which are to be free, use up a carrier's room for bids: after 16,351 of them its second sheet of bids is turned away.

Default quotas, no fault. A carrier sends 17,000 bids in one request, takes them back one at a time, and then bids once more.
With --control it takes back 15,000. Takes one to two minutes.
"""

import collections
import re
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, CannotStage, Rig, main, option, say, until

AUCTIONS, BIDS = 100, 17_000
WITHDRAWALS = 15_000 if CONTROL else option("--withdrawals", 16_360)


def play():
    with Rig() as rig:
        carrier, rival, shipper = rig.deploy("examples/lane.bh", ["carrier-0", "carrier-1", "shipper-0"])
        say(re.search(r"carrier-0.*", rig.run("admin", "limit", "market"))[0])
        (rig.folder / "auctions.csv").write_text("shipper,miles\n" + "shipper-0,100\n" * (AUCTIONS + 1))
        rig.run("admin", "list", "market", "auctions.csv", "--round", 0)
        for agent in (carrier, rival, shipper):
            agent.start()

        def offer(cents):
            return {"linehaul": cents, "fuel": 0, "transit": 10}

        bids = [{"auction": it % AUCTIONS, "slot": it // AUCTIONS, "value": offer(50_000)} for it in range(BIDS)]
        codes = [
            shipper.tell("PUT", f"rounds/0/bids/terms/{AUCTIONS}/0", {"reserve": 90_000, "max_transit": 48})[0],
            rival.tell("PUT", f"rounds/0/bids/offers/{AUCTIONS}/0", offer(80_000))[0],
            carrier.tell("POST", "rounds/0/bids/offers", bids)[0],
        ]
        if codes != [200] * 3:
            raise CannotStage("the first bids were not saved")

        def withdraw(it):
            return carrier.ask("DELETE", f"rounds/0/bids/offers/{it % AUCTIONS}/{it // AUCTIONS}?wait_ms=20000")[0]

        say("answers to the withdrawals:", dict(collections.Counter(ThreadPoolExecutor(64).map(withdraw, range(WITHDRAWALS)))))
        code, _ = carrier.tell("PUT", f"rounds/0/bids/offers/{AUCTIONS}/0", offer(60_000))

        def shown():
            return [(it["status"], it["reason"]) for it in carrier.ask("GET", "rounds/0/bids")[1] if it["auction"] == AUCTIONS]

        time.sleep(3)
        say("3 s later that bid is", shown())
        rig.close()
        [results] = until("there are results", lambda: shipper.ask("GET", "rounds/0/results")[1])
        [winner] = [it["public"]["winner"] for it in results["auctions"] if it["auction"] == AUCTIONS]
        say(f"carrier-0 asked 60,000 and carrier-1 80,000; the winner is {winner}")
        say("after the close it is", shown())
        return code != 200 or winner != "carrier-0"


main(play)
