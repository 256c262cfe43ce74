# Open: WRONG: awarded at
# Needs: OLD_BIN
"""After the upgrade, resuming a draft brings back a reserve that its shipper has lowered since.
--control: the shipper resumes first, and lowers the reserve then."""

import json

from old_market import OldMarket
from ops import CONTROL, main, say, until


def case(s):
    m = OldMarket(s)
    m.add(901, reserve=1000)
    until("the load is posted", lambda: m.is_posted(901))
    m.close()
    assert m.auction(901, 30) is not None
    m.migrate()
    until("the load is shown as open", lambda: m.load(901)["state"] == "open")
    if CONTROL:
        m.resume()
    say("terms:", s.run("shipper", "lane-shipper-0", "terms", 901, json.dumps({"terms": {"reserve": 600, "max_transit": 48}})))
    if not CONTROL:
        m.resume()
    m.close()
    auction = m.auction(901, 30)
    assert auction is not None, "the load has not gone on"
    m.bid(auction, 800)
    [result] = m.close()
    if result["public"]["winner"]:
        say("WRONG: awarded at", result["private"]["price"], "although the saved reserve is 600")
    return int(bool(result["public"]["winner"]))


main(case)
