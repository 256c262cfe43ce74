# A cap ignored an open bid in the next round

**Found by** an independent test of the agent.

**How it showed.** A carrier bid by hand in round 1, and then made a standing bid with a cap of 1 in round 0: "won 2 of 1".

**Cause.** Two rounds take bids at a time, and only the earlier one's were counted as won.

**Mend.** The bids of the next round take room too, before anything is placed.

**Cost.** One more reading of the party's sheets at each look.

**Test.** `a_bid_by_hand_in_the_next_round_counts_against_the_cap` (cli).
