# New terms were called saved, and missed the open auction

**Found by** an independent check of recorded runs.

**How it showed.** A shipper lowered its reserve just as a round opened, and was told `saved`. The load was awarded in that round at the old reserve.

**Cause.** New terms are a bid if the load is in auction, and otherwise a row that counts from the next round. The agent chose before it had the round's listing, while the load still seemed to wait.
The test found a second way: a row that is signed just before the close comes late, and is signed again in the round that already lists the load.

**Mend.** The agent waits for the listing of the round that takes bids, and answers 503 after 20 s. If a row is saved in a later round than it was meant for, the agent looks again, and bids too.

**Passed over.** To send both at once cannot work, since a bid needs the auction's number.

**Test.** `terms_that_are_saved_as_a_round_opens_count_in_it` (agent), which fails without either half of the mend.
