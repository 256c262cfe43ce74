# 1735: A standing bid's price cannot be changed after a bid by hand at that price (open)

**Found by** an independent test of the mends.

**How it showed.** The change got 409, which spoke of another folder. That came with the mend of 1324.

**Cause.** `Change::obstacle` takes such a bid for one that an earlier release's standing bid placed.

**Mend.** None was tried yet.

**Test.** `a_bid_by_hand_at_the_same_price_does_not_hinder_a_change` (cli) is expected to fail.
