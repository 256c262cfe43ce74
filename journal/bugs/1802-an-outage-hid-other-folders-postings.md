# 1802: An outage hid another folder's postings from the questions about slips

**Found by** an independent test of the mends, as a lead.

**How it showed.** One folder posted reference 7 for round 1. With three workers paused, a dry run of the same for round 2 passed on another folder with no question.

**Cause.** Out of touch, an agent went by its own sheets for every open round, even for one whose listing was final.

**Mend.** A poster's agent reads each listing as it becomes final, and always goes by that. A posting for the round after the first that takes postings needs the operators' word, and gets 503 without it. That round takes postings until well after the outage.

**Cost.** A new posting or load also gets 503 in an outage that began before the agent had read the open round's listing.

**What is left.** In an outage, a posting by hand for the next round is not compared with another folder's for the round after it. To refuse it would stop all posting in the rush that an outage interrupts. Loads are never signed on a folder's own word.

**Test.** `paused::an_outage_does_not_hide_what_another_folder_has_posted_for_the_round_before` (cli). Its twin for the round after is expected to fail.

**Ended.** [The ledger now holds each load](../2220-the-ledger-holds-each-load.md). It refuses a row whose poster has missed an end, so no folder has to compare anything. The test is `a_device_that_has_missed_an_award_cannot_post_the_load_again_and_one_that_has_seen_it_can` (client).
In an outage it is `paused::a_reference_that_two_folders_post_before_and_in_an_outage_makes_one_load` (cli).
