# Open: before: .* after:
# Needs: OLD_BIN
"""After the migration, a new version takes over public state whose type has changed, and reads it wrongly.
--control: the same market is deployed by this release, with no migration."""

import json
import re
import sys
import time
from pathlib import Path

from ops import ALL, CONTROL, main, say

V1 = """committee 7 tolerating 2;
family Carrier;
family Shipper;
unit dollars;
enum Standing { Trusted, Barred }
program ceiling(shipper: Shipper, lane: u8) posted by shipper {
    state per shipper, lane;
    state last_price: u32 dollars = 0;
    state standing: Standing = Standing.Trusted;
    input offers: [{ price: u32 dollars }] from Carrier {read: sender, trust: sender};
    let offers = endorse offers to {trust: all};
    let best = offers.min_by(|offer| (offer.price, TIE));
    output price_before to all = last_price;
    output standing to all;
    output winner to all = declassify best.map(|it| it.sender) to {read: all};
    last_price = declassify best.or_zero().price to {read: all};
}
"""
# The same rule, in dollars and cents, and with one more kind of standing.
V2 = V1.replace("u32 dollars", "u32.2 dollars").replace("{ Trusted, Barred }", "{ Barred, Trusted }").replace("TIE", "offer.sender.number")


def case(s):
    # Ties as in 4760f03e's own `lane.bh`. This release refuses that source, so the control does without.
    tie = "offer.sender.number" if CONTROL or "--plain" in sys.argv else "offer.sender.number ^ auction"
    Path("v1.bh").write_text(V1.replace("TIE", tie))
    Path("v2.bh").write_text(V2)
    s.found() if CONTROL else s.found_old()
    s.admin("deploy", "v1.bh")
    s.admit("ceiling", "carrier-0", "shipper-0")
    Path("a.csv").write_text("shipper,lane\nshipper-0,1\n")

    def round(r, price=None):
        if price:
            s.admin("list", "ceiling", "a.csv", "--round", r)
            s.run("bidder", "ceiling-carrier-0", "--round", r, "bid", "offers", 0, json.dumps({"price": price}))
        s.admin("close", "ceiling", "--round", r)
        rows = s.lines("bidder", "ceiling-carrier-0", "--round", r, "results", "--all")
        say("round", r, [it["public"] for it in rows])
        return rows and rows[0]["public"]

    round(0, 2400)
    before = round(1, 2400)
    if not CONTROL:
        time.sleep(2)
        s.stop(*ALL)
        s.migrate()
        s.start(*ALL)
        s.ready(*ALL)
    offer = s.admin("succeed", "ceiling", "v2.bh")
    say(offer)
    s.run("bidder", "ceiling-carrier-0", "accept", re.findall(r"program (\w{64})", offer)[-1])
    code, out, err = s.try_admin("succeed", "ceiling", "v2.bh", "--begin")
    say(code, out, err)
    if code:
        return 0 if "--drop-state" in err else 2
    round(2)
    round(3)
    after = round(4, "2400.00")
    say("before:", before, "after:", after)
    return int((float(after["price_before"]), after["standing"]) != (float(before["price_before"]), before["standing"]))


main(case)
