# An auction from before a refounding lifted its hold

**Found by** an independent test of the agent.

**How it showed.** A load ran in round 1 and was `cancelled` in round 2. A refounding voided round 2. A folder that was restored from round 1 held the load, then posted it by itself, and it was awarded.

**Cause.** A listed auction lifted a hold, on the grounds that whoever posted it knew of no end. But the folder had still to read round 1, whose auction was older than the hold's reason. The exhaustive search has no refounding.

**Mend.** No auction lifts a hold any more. A held load still follows its auctions, and comes to `awarded`. The void listing's [withdrawals are read from the record](1402-a-long-absence-held-all-loads.md) too.

**Other ways.** To lift it only by a later auction would still trust one that was posted by hand.

**Cost.** The owner resumes a load on each device that is to post it.

**Test.** `an_auction_from_before_the_refounding_does_not_lift_its_hold` (agent), and `disaster::postings::a_folder_that_is_a_round_behind_posts_no_load_unasked` (cli).
