# A standing bid kept the wins of a void round

**Found by** the developer of refoundings, who listed it among the limits.

**How it showed.** After a refounding, a standing bid still counted what it had won in a void round, and placed nothing when that round ran again.

**Cause.** It stored one sum and the next round to count, and neither knew of the cluster's lineage.

**Mend.** It also stores its wins by round, and how many refoundings it has allowed for. At each start it takes back the rounds that later ones have made void. A file of the last release lacks both, so its earlier wins stay counted, which errs towards bidding less.

**Test.** `a_refounding_takes_back_the_wins_of_void_rounds_once` (agent), and `a_standing_bid_bids_again_in_a_round_that_was_void` (cli).
