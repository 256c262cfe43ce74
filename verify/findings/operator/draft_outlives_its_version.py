# Open: WRONG: a load whose reserve
# Needs: OLD_BIN
"""A draft from 4760f03e outlives its version of the rule, and is posted under the next with terms that mean something else.
--control: it is resumed before the new version begins, and so ends with the old one."""

import re
from pathlib import Path

from old_market import OldMarket
from ops import CONTROL, main, say


def case(s):
    m = OldMarket(s)
    # `lane` counts in cents, so this is $900.
    m.add(906, "first_round=4&last_round=30", reserve=90000)
    m.migrate()
    if CONTROL:
        m.resume()
    # The changelog has `lane` move to its new source. This one also counts in dollars, with two places.
    new = (s.checkout / "examples/lane.bh").read_text().replace("reserve: u32,", "reserve: u32.2,").replace("linehaul: u32,", "linehaul: u32.2,")
    Path("new.bh").write_text(new.replace("offer.fuel as u32 * miles", "(offer.fuel as u32 * miles) as u32.2"))
    program = re.findall(r"program (\w{64})", s.admin("succeed", "lane", "new.bh"))[-1]
    for agent in m.agents:
        s.run("bidder", agent.home, "accept", program)
    say(s.admin("succeed", "lane", "new.bh", "--begin").splitlines()[0])
    m.close()
    m.close()
    m.close()
    say("under the new version it is:", m.load(906)["state"])
    m.resume()
    m.close()
    auction = m.auction(906)
    if auction is None:
        return 0
    m.bid(auction, "5000.00")
    [result] = m.close()
    if result["public"]["winner"]:
        say("WRONG: a load whose reserve was 900.00 is awarded at", result["private"]["price"])
    return int(bool(result["public"]["winner"]))


main(case)
