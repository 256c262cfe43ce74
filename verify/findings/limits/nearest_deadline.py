# Open: THE BUG SHOWS
# Long: it takes over a minute
"""A load whose `expires` is near waits behind loads that never expire, and ends without one auction.

With the default quota, a shipper keeps 3 rounds' worth of loads that expire in 2099, and then adds ten that expire 25 s later,
in rounds of 10 s. With --control the ten get the same deadline as `last_round`, which the exchange does heed. Takes about 90 s.
"""

import re
import time

from rig import CONTROL, CannotStage, Rig, main, say, until


def play():
    with Rig() as rig:
        _, shipper = rig.deploy("examples/lane.bh", ["carrier-0", "shipper-0"], "--period", 10)
        quota = int(re.search(r"shipper-0: .* (\d+) postings", rig.run("admin", "limit", "market"))[1])
        shipper.start()

        def window():
            return shipper.ask("GET", "status")[1]["window"]

        def next_round():
            now = window()["round"]
            until("a round opens", lambda: window()["round"] > now)
            time.sleep(1)
            return window()

        def post(name, count, options):
            rows = "".join(f"{name}-{it},500,90000,48\n" for it in range(count))
            if shipper.tell("POST", f"loads?every=1&{options}", "reference,miles,terms.reserve,terms.max_transit\n" + rows)[0] != 200:
                raise CannotStage("the loads were not saved")

        for batch in range(3):
            next_round()
            post(f"later{batch}", quota, "expires=2099-01-01T00:00:00Z")
        now = next_round()
        # The next two rounds close before this.
        deadline = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + now["closes_in_ms"] / 1000 + 25))
        post("urgent", 10, f"last_round={now['round'] + 2}" if CONTROL else f"expires={deadline}")

        def urgent():
            return shipper.ask("GET", "loads?search=urgent")[1]["loads"]

        until("the urgent loads have ended", lambda: all(it["state"] == "expired" for it in urgent()))
        say("one of them:", urgent()[0])
        unrun = [it for it in urgent() if not it["run"]]
        say(f"{len(unrun)} of 10 expired without an auction, while each round ran {quota} loads that expire in 2099")
        return bool(unrun)


main(play)
