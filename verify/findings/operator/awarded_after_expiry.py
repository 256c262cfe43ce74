# Open: state \{'awarded'\}
# Long: it takes over a minute
"""A load whose `expires` passes while the cluster is down for lost disks takes new bids afterwards, and is awarded.
--control: no disks are lost, and the round closes on time."""

import time
from datetime import datetime, timezone

from ops import ALL, CONTROL, main, say, until


def case(s):
    s.found()
    s.admin("deploy", s.checkout / "examples/lane.bh")
    s.admit("lane", "carrier-0", "shipper-0")
    carrier, shipper = s.agent("lane-carrier-0"), s.agent("lane-shipper-0")
    s.ready(*ALL)
    first = int(time.time()) + 10
    expires = first + 22
    s.admin("schedule", "lane", "--period", 20, "--first-close", first)
    stamp = datetime.fromtimestamp(expires, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")
    shipper.must("PUT", f"loads/PO-1?expires={stamp}", {"parameters": {"miles": 500}, "inputs": {"terms": {"reserve": 1000, "max_transit": 48}}})
    until("the load is listed", lambda: shipper.get("loads/PO-1")["state"] == "open")
    if not CONTROL:
        s.power_off(*ALL)
        s.lose_disks(4, 5, 6)
        s.resume([0, 1, 2, 3])
        s.start(*ALL)
        s.ready(*ALL)
    time.sleep(max(0, expires + 5 - time.time()))
    if not CONTROL:
        # Step 6 of the runbook. It does not return in time: see schedule_fails_after_resumption.py.
        s.spawn("schedule", "admin", *s.access(*ALL), "schedule", "lane", "--period", 20, "--first-close", int(time.time()) + 20)
        until("the deadline is set", lambda: "closes in" in s.status_text(0))
    say("a bid after the expiry:", carrier.ask("PUT", "rounds/1/bids/offers/0/0", {"linehaul": 800, "fuel": 0, "transit": 5}))
    state = until("the load ends", lambda: {shipper.get("loads/PO-1")["state"]} - {"open", "waiting"})
    say("expires", stamp, "state", state, "awards at", [it["time"] for it in shipper.get("awards")])
    return int(state == {"awarded"})


main(case)
