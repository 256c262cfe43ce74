# Open: THE BUG SHOWS
# Long: it takes over a minute
"""Loads that are posted as a round opens are checked against the quota of the round that has closed, and refused.

Default quotas, rounds of 10 s, no fault. A shipper posts 60% of its quota in a round, and as much again as soon as
`/v1/status` names the next. That is tried four times. With --control it waits 3 s longer. Takes about 100 s.
"""

import re
import time

from rig import CONTROL, CannotStage, Rig, main, say, until


def play():
    with Rig() as rig:
        _, shipper = rig.deploy("examples/lane.bh", ["carrier-0", "shipper-0"], "--period", 10)
        quota = int(re.search(r"shipper-0: .* (\d+) postings", rig.run("admin", "limit", "market"))[1])
        count = quota * 6 // 10
        shipper.start()

        def window():
            return shipper.ask("GET", "status")[1]["window"]

        def post_in_next_round(delay):
            now = window()
            time.sleep(max(0, now["closes_in_ms"] / 1000 - 0.3))
            until("the next round opens", lambda: window()["round"] > now["round"], 30, 0.002)
            time.sleep(delay)
            number = now["round"] + 1
            rows = "".join(f"{number}-{it},100,900,48\n" for it in range(count))
            code, answer = shipper.ask("POST", "loads", "reference,miles,terms.reserve,terms.max_transit\n" + rows)
            time.sleep(1)
            used = len(shipper.ask("GET", f"rounds/{number}/loads")[1])
            say(f"round {number}: {count} loads of a quota of {quota}, {delay} s after it opened: {code} {answer}; the round has {used} of its loads")
            return code, answer

        refused = 0
        for _ in range(4):
            if post_in_next_round(3)[0] != 200:
                raise CannotStage("the first loads were not saved")
            code, answer = post_in_next_round(3 if CONTROL else 0)
            refused += code == 422 and "quota" in str(answer)
        say(f"{refused} of 4 were refused")
        return refused > 0


main(play)
