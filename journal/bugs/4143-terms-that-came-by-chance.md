# A test relied on terms that came by chance

**How it showed.** After a change in the order of receipts, `terms_survive_a_power_cut_and_reach_operators_that_have_lost_the_posters_worker` failed its check that some load's terms had become a bid. The run had kept every promise.

**Cause.** The posters draw their loads at random, so any change of the schedule draws others. In this run one load was listed, and it had no terms.

**Mend.** In the two tests that ask for it, the first poster's first request also posts a load with terms. Seeds, faults and assertions are unchanged. No second reader has checked this change.
