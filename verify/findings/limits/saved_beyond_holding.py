# Open: THE BUG SHOWS
"""Loads beyond what a shipper may hold are answered 200 `saved`, and are refused a round later.

Default quotas, no fault. A shipper fills its quota in four rounds with loads that stay live, and then posts one more.
With --control it fills three. Takes under a minute.
"""

import re

from rig import CONTROL, CannotStage, Rig, main, say, until

FULL_ROUNDS = 3 if CONTROL else 4


def play():
    with Rig() as rig:
        _, shipper = rig.deploy("examples/lane.bh", ["carrier-0", "shipper-0"])
        quota = int(re.search(r"shipper-0: .* (\d+) postings", rig.run("admin", "limit", "market"))[1])
        shipper.start()
        header = "reference,miles,terms.reserve,terms.max_transit\n"

        def has_id(reference):
            return shipper.ask("GET", f"loads/{reference}")[1].get("id")

        for number in range(FULL_ROUNDS):
            if shipper.tell("POST", "loads?expires=2099-01-01T00:00:00Z", header + "".join(f"{number}-{it},100,900,48\n" for it in range(quota)))[0] != 200:
                raise CannotStage("the loads were not saved")
            rig.close()
            until("the agent has read the listing", lambda: has_id(f"{number}-0"))
        (rig.folder / "one.csv").write_text(header + "one-more,100,900,48\n")
        is_taken = rig.tell("shipper", "shipper-0", "add", "one.csv", "--expires", "2099-01-01T00:00:00Z").returncode == 0
        if not is_taken:
            return CONTROL
        say("it is shown as", shipper.ask("GET", "loads/one-more")[1]["state"])
        rig.close()
        until("the agent has read the listing", lambda: has_id("one-more"))
        load = shipper.ask("GET", "loads/one-more")[1]
        say(f"a round later it is {load['state']}: {load['reason']}")
        return load["state"] == "refused"


main(play)
