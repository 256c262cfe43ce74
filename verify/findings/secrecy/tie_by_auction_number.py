# Open: THE BUG SHOWS
"""A posted rule breaks ties by `auction`, and tells each carrier whether it has won. `check` accepts it, and a shipper then
chooses the winner of a tie by posting one more load. With --control the same tie-break is written with `min_by`, and
is refused as `steered-order`."""

from market import CONTROL, Unstaged, main

RULE = """committee 7 tolerating 2;
family Carrier;
family Shipper;

program haul(shipper: Shipper) posted by shipper {
    input offers: [{ price: u32 }] once from Carrier {read: sender, trust: sender};
    let offers = endorse offers to {trust: all};
    let rank = |offer| (offer.price, offer.sender.number ^ auction);
    let won = offers.by_sender(|carrier, own| %s);
    output won to each = declassify won to {read: each};
}
"""
BY_TESTS = "own.any(|mine| offers.all(|other| rank(mine) <= rank(other)))"
BY_MINIMUM = "offers.min_by(rank).map(|best| best.sender) == Some(carrier)"


def case(m):
    rule = m.write("haul.bh", RULE % (BY_MINIMUM if CONTROL else BY_TESTS))
    checked = m.run("check", rule, ok=False)
    if checked.returncode:
        print(checked.stderr.splitlines()[0])
        if "steered-order" not in checked.stderr:
            raise Unstaged(checked.stderr)
        return False
    m.up(rule, "haul")
    winners = []
    for round, references in enumerate([["PO-2"], ["PO-3", "PO-4"]], start=1):
        m.shipper("shipper-0", "add", m.write("loads.csv", "\n".join(["reference", *references, ""])), "--first-round", 2 * round - 1)
        m.close()
        for carrier in ("carrier-0", "carrier-1"):
            m.bid(carrier, 2 * round - 1, "offers", len(references) - 1, {"price": 100})
        m.close()
        for carrier in ("carrier-0", "carrier-1"):
            [result] = m.bidder(carrier, "--round", 2 * round - 1, "results")
            winners += [carrier] * result["private"][carrier]["won"]
        print(f"with {len(references) - 1} sham loads before the real one, two equal offers are won by {winners[-1]}")
    return len(set(winners)) == 2


main(case)
