# Others' auctions counted as won

**Found by** an independent test of the agent.

**How it showed.** Under a rule that names no winner, an agent with `--all` counted every auction within the limits as won. With no bid and no award it was full: "won 6 of 3".

**Cause.** It counted each result that it had, and took those to be the auctions that the party had bid in.

**Mend.** It counts the auctions in which a bid of the party may have counted.

**Test.** `without_a_winner_only_the_auctions_that_it_bid_in_count` (agent).
