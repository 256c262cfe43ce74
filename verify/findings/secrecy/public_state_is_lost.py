# Open: THE BUG SHOWS
"""A rule has a public total. Its next version changes only a constant, so the variable has the same name, type and key.
`admin succeed --begin` refuses, and with --drop-state the total is lost. With --control the rule also outputs the total,
and it is kept."""

import re

from market import CONTROL, main

RULE = """committee 7 tolerating 2;
family Carrier;

const BUDGET = %d;

program haul() {
    state per ();
    state spent: u64 {read: all, trust: all} = 0;
    input offers: [{ price: u32 }] once from Carrier {read: sender, trust: sender};
    let best = (endorse offers to {trust: all}).min_by(|offer| offer.price);
    let deal = best.filter(|best| spent +| best.price as u64 <= BUDGET);
    output winner to all = declassify deal.map(|deal| deal.sender) to {read: all};
    spent +|= declassify deal.or_zero().price as u64 to {read: all};
    %s
}
"""


def case(m):
    shown = "output spent to all;" if CONTROL else ""
    rule, successor = m.write("haul.bh", RULE % (1000, shown)), m.write("next.bh", RULE % (1100, shown))
    print("explain says:", *[" ".join(it.split()) for it in m.run("explain", rule).stdout.splitlines() if re.match(r" +\d+ +spent ", it)][:1])
    m.up(rule, "haul")
    m.bid("carrier-0", 0, "offers", 0, {"price": 900})
    m.close()
    print("900 of a budget of 1000 go to", m.bidder("carrier-0", "--round", 0, "results")[0]["public"]["winner"])
    begun = m.admin("succeed", "haul", successor, "--begin", ok=False)
    if begun.returncode:
        print("admin succeed --begin:", begun.stderr.strip())
        begun = m.admin("succeed", "haul", successor, "--begin", "--drop-state")
    first = int(re.search(r"round (\d+)", begun.stdout)[1])
    m.bidder("carrier-0", "accept", re.search(r"program (\w{64})", begun.stdout)[1])
    for _ in range(1, first):
        m.close()
    if not m.bidder("carrier-0", "--round", first, "auctions", ok=False):
        m.admin("list", "haul", m.write("one.csv", "auction\n0\n"), "--round", first, ok=False)
    m.bid("carrier-0", first, "offers", 0, {"price": 900})
    m.close()
    winner = m.bidder("carrier-0", "--round", first, "results")[0]["public"]["winner"]
    print("under a budget of 1100, another 900 go to", winner)
    return winner is not None


main(case)
