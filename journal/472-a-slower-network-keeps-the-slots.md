# A move to a slower network keeps slots that pass the budget for time (finding 172, open)

**How it shows.** It was listed among the limits, and a developer turned it into a test. A rule that goes through all pairs is deployed for 60 ms and 600 s, and one carrier gets all the slots that those pay for.
After a move to the circuits for 300 ms, that carrier's auction is priced at 2,939 s. The administrators get a warning if it may overrun the period. A shorter period likewise leaves the budget as it was.

**Cause.** The log has the most bids that an auction may have, and not the time that they were worked out for. That number is fixed at the deployment.

**What is left to try.** To refuse the move would leave the rule on worse circuits for the network that it really has. The motion would have to carry a new bound and lower slots, from the first round that is not open.
Until then, lower `--slots` first, or deploy the rule anew.

**Test.** `an_auction_stays_within_its_time_after_a_move_to_a_slower_network` in `cli` is expected to fail.

It was found by a developer, while going through the exceptions in the limits.
