# Standing bids that outgrew the quota saved nothing

**Found by** an independent test of the agent.

**How it showed.** With a quota of 5 and 15 matches, all 15 bids stayed pending in every round, and the state was `bidding`.

**Cause.** All went into one sheet, which the operators take whole or not at all. The pending bids then counted as placed.

**Mend.** A strict quota is known beforehand, and the bids are cut to it. Any other is learnt from the operators' objection, and as many of the same slots as fit are sent again. If only the pool is short, each attempt is half of the last.
A standing bid that cannot place what it has room for is `hindered`, and its `hindrance` says why. That covers a revocation, a removed device and an outage too.

**Cost.** Where the quota is not strict, the bids beyond it are listed as pending until the close, since a cheater could still bring their sheet in.

**Test.** `a_standing_bid_uses_its_quota_and_names_what_holds_it_back` (cli).
