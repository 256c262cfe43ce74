# Open: has not accepted
"""After `admin circuits`, `admin succeed --begin` with the offered file begins a program that nobody was offered.
--control: no `admin circuits` in between."""

import re
from pathlib import Path

from ops import CONTROL, main, say


def case(s):
    s.found()
    source = (s.checkout / "examples/lane.bh").read_text()
    Path("lane.bh").write_text(source)
    Path("next.bh").write_text(source.replace("output winner to all;", "output winner to all; output again to all = winner;"))
    s.admin("deploy", "lane.bh")
    s.admit("lane", "carrier-0", "shipper-0")
    offer = s.admin("succeed", "lane", "next.bh")
    say(offer)
    for who in ("carrier-0", "shipper-0"):
        s.run("bidder", f"lane-{who}", "accept", re.findall(r"program (\w{64})", offer)[-1])
    if not CONTROL:
        # What `status` asks for when it says MISTUNED. On loopback it takes --any-network.
        say(s.admin("circuits", "lane", "--for-rtt-ms", 60, "--any-network"))
    code, out, err = s.try_admin("succeed", "lane", "next.bh", "--begin")
    say(code, out.split("\n")[0], err)
    if code:
        return 0
    for r in range(2):
        s.admin("close", "lane", "--round", r)
        s.run("bidder", "lane-shipper-0", "--round", r, "results")
    code, out, err = s.attempt("bidder", "lane-shipper-0", "--round", 3, "post", 1, '{"miles": 500}')
    say("a shipper that has accepted the offer posts:", code, out, err)
    return 1 if "has not accepted" in err else 2 if code else 0


main(case)
