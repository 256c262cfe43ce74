# 1735: A standing bid's price cannot be changed after a bid by hand at that price

**Found by** an independent test of the mends.

**How it showed.** The change got 409, which spoke of another folder. That came with the mend of 1324.

**Cause.** `Change::obstacle` takes such a bid for one that an earlier release's standing bid placed.

Any bid by hand from another device had the same effect, at any price.

**Mend.** The salt of a standing bid's sheet has a tag under the party's key, so every folder knows who has signed what. That replaces the numbered request names.
Only in the round in which a standing bid is taken over from an earlier release may an untagged bid be its own.

**Cost.** The standing bids of another device that still runs an earlier release count as bids by hand, so a change here leaves them as they are.

**Test.** `a_bid_by_hand_at_the_same_price_does_not_hinder_a_change` and `nor_does_one_from_another_folder` (cli).
