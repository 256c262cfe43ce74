# Open: WRONG: a load that was to run
# Needs: OLD_BIN
"""After the upgrade, changing the terms of a waiting load throws its draft away, so it runs once and expires.
--control: the shipper resumes first, and changes the terms then."""

import json

from old_market import OldMarket
from ops import CONTROL, main, say, until


def case(s):
    m = OldMarket(s)
    m.add(903, "last_round=30")
    until("the load is posted", lambda: m.is_posted(903))
    m.migrate()
    until("the load is shown as waiting", lambda: m.load(903)["state"] == "waiting")
    if CONTROL:
        m.resume()
    say("terms:", s.run("shipper", "lane-shipper-0", "terms", 903, json.dumps({"terms": {"reserve": 1200, "max_transit": 48}})))
    m.resume()
    m.close()
    assert m.auction(903, 30) is not None
    m.close()
    goes_on = m.auction(903) is not None
    m.resume()
    say(m.load(903))
    say("events:", [it["type"] for it in m.shipper.get("events")])
    if not goes_on:
        say("WRONG: a load that was to run until round 30 has ended in round 2, and no draft is left")
    return int(not goes_on)


main(case)
