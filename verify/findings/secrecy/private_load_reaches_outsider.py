# Open: THE BUG SHOWS
"""An accepted rule tells each carrier how many trucks it has left. A carrier outside a load's network then gets that load.
With --control the rule has no such output."""

import json

from market import CONTROL, Unstaged, main

LEFT = """
    let winners = across_group(winner);
    let left = fleet.by_sender(|carrier, own| {
        own.sum_by(|it| it.trucks as u32) -| winners.filter(|it| it == Some(carrier)).count()
    });
    output left to each = declassify left to {read: each};
"""
RULE = """committee 7 tolerating 2;
family Carrier;
family Shipper;

program haul(shipper: Shipper, origin: string(24)) posted by shipper {
    group per round;
    input offers: [{ price: u32 }] once from Carrier barred by shipper {read: sender, trust: sender};
    input fleet: [{ trucks: u8 }] once per group from Carrier {read: sender, trust: sender};
    let (offers, fleet) = endorse (offers, fleet) to {trust: all};
    let able = offers.filter(|offer| fleet.all(|it| it.sender != offer.sender || it.trucks > 0));
    let winner = declassify able.min_by(|offer| offer.price).map(|offer| offer.sender) to {read: operators};
    output awarded to operators = winner;
    output winner to shipper | winner;
%s}
"""


def case(m):
    rule = m.write("haul.bh", RULE % ("" if CONTROL else LEFT))
    if m.run("check", rule, ok=False).returncode:
        print("the compiler refuses the rule")
        return False
    print(*[line.strip() for line in m.run("explain", rule).stdout.splitlines() if "networks alone" in line])
    m.up(rule, "haul")
    m.shipper("shipper-0", "network", "add", "trusted", "carrier-0")
    m.shipper("shipper-1", "add", m.write("open.csv", "reference,origin\nA,Open Road\n"))
    m.shipper("shipper-0", "add", m.write("private.csv", "reference,origin\nB,Secret Depot\n"), "--network", "trusted")
    m.close()
    invited = m.bidder("carrier-0", "--round", 1, "auctions")
    outsider = m.bidder("carrier-1", "--round", 1, "auctions")
    if "Secret Depot" not in json.dumps(invited) or "Secret Depot" in json.dumps(outsider):
        raise Unstaged(f"the listings are not as expected: {invited} {outsider}")
    private = next(it["auction"] for it in invited if "Secret" in json.dumps(it))
    m.bid("carrier-0", 1, "offers", private, {"price": 100})
    m.bid("carrier-1", 1, "offers", 1 - private, {"price": 200})
    m.bid("carrier-1", 1, "fleet", 0, {"trucks": 3})
    m.close()
    m.bidder("carrier-1", "--round", 1, "results")
    m.agent("carrier-1")
    results = m.ask("carrier-1", "rounds/1/results")[1]
    print("carrier-1, which is not in the network, gets from GET /v1/rounds/1/results:\n ", json.dumps(results))
    if "Open Road" not in json.dumps(results):
        raise Unstaged("no results")
    return "Secret Depot" in json.dumps(results)


main(case)
