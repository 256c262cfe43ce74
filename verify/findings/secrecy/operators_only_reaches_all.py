# Open: THE BUG SHOWS
"""A value that only the operators may read reaches every party as the length of a loop. `check` accepts the rule, and
`explain` does not say that the public output follows from any bid. With --control the rule multiplies in place of
looping, and is refused as `operators-only`."""

from market import CONTROL, Unstaged, main

LOOP = """let mut fee: u32 = 0;
    for _ in 0..trucks {
        fee +|= 25;
    }"""
RULE = """committee 7 tolerating 2;
family Carrier;
family Shipper;

program haul(shipper: Shipper) posted by shipper {
    input offers: [{ price: u32, trucks: u8 }] once from Carrier {read: sender, trust: sender};
    let best = (endorse offers to {trust: all}).min_by(|offer| offer.price);
    let trucks = declassify best.or_zero().trucks to {read: operators};
    %s
    output fee to all;
}
"""


def case(m):
    rule = m.write("haul.bh", RULE % ("let fee = trucks as u32 * 25;" if CONTROL else LOOP))
    checked = m.run("check", rule, ok=False)
    if checked.returncode:
        print(checked.stderr.splitlines()[0])
        if "operators-only" not in checked.stderr:
            raise Unstaged(checked.stderr)
        return False
    print("explain says:", *[it.strip() for it in m.run("explain", rule).stdout.splitlines() if "`fee` is sent" in it])
    m.up(rule, "haul")
    m.shipper("shipper-0", "add", m.write("loads.csv", "reference\nPO-1\n"))
    m.close()
    m.bid("carrier-0", 1, "offers", 0, {"price": 100, "trucks": 173})
    m.close()
    [result] = m.bidder("carrier-2", "--round", 1, "results", "--all")
    print("carrier-0 bid 173 trucks. carrier-2, which did not bid, reads", result["public"], "or 25 times", result["public"]["fee"] // 25)
    return result["public"]["fee"] == 173 * 25


main(case)
