# Open: THE BUG SHOWS
"""A rule keeps the last winner in state that only the operators may read. A new version calls that state public and
outputs it. It begins without --drop-state, and a rival reads who won under the old rule. With --control the state
is `{read: nobody}`, and the new version is refused unless the state is dropped."""

import json
import re

from market import CONTROL, Unstaged, main

RULE = """committee 7 tolerating 2;
family Carrier;

program haul() {
    state per ();
    state last: party? {read: %s, trust: all} = None;
    input offers: [{ price: u32 }] once from Carrier {read: sender, trust: sender};
    let best = (endorse offers to {trust: all}).min_by(|offer| (offer.price, Some(offer.sender) != last));
    let winner = declassify best.map(|best| best.sender) to {read: operators};
    output winner to winner;
    %s
}
"""
KEEP = "if winner.is_some() { last = %s; }"
FOR_OPERATORS = RULE % ("operators", KEEP % "winner")
FOR_NOBODY = RULE % ("nobody", KEEP % "best.map(|best| best.sender)")
NEXT = RULE % ("all", "output before to all = last;\n    last = None;")


def case(m):
    m.up(m.write("haul.bh", FOR_NOBODY if CONTROL else FOR_OPERATORS), "haul")
    m.bid("carrier-2", 0, "offers", 0, {"price": 100})
    m.close()
    m.bidder("carrier-2", "--round", 0, "results")
    begun = m.admin("succeed", "haul", m.write("next.bh", NEXT), "--begin", ok=False)
    print(f"admin succeed --begin exits with {begun.returncode}:", (begun.stdout or begun.stderr).strip().splitlines()[0])
    if begun.returncode:
        if "--drop-state" not in begun.stderr:
            raise Unstaged(begun.stderr)
        return False
    first = int(re.search(r"round (\d+)", begun.stdout)[1])
    for _ in range(1, first):
        m.close()
    if not m.bidder("carrier-1", "--round", first, "auctions", ok=False):
        m.admin("list", "haul", m.write("one.csv", "auction\n0\n"), "--round", first, ok=False)
    m.close()
    results = m.bidder("carrier-1", "--round", first, "results", "--all")
    print("carrier-1, which never bid, reads", [it["public"] for it in results])
    if not results:
        raise Unstaged("the round has no auction")
    return "carrier-2" in json.dumps(results)


main(case)
