# A test bid before the round had its loads

**How it showed.** `a_resting_load_and_a_saved_one_are_awarded_on_their_terms` failed once, at a load average of 600 on 32 cores: "this round has no auction 0".

**Cause.** `admin close` returns once five operators say that they will close. The test bid in the next round at once. The cluster had just been resumed, and its workers took about 3 s to agree on the window. So the bidder saw round 3 still open, and round 4 truly had no loads yet. Nothing was sent, and the bidder was told.

**Mend.** The test first waits for round 3's results. Its assertions are unchanged.

**Not done.** `admin close` could wait until the window is agreed, which would spare scripts this race, the manual's example among them. It would then hang while workers are down, where it returns today.

In the same run `five_administrators_found_a_cluster_that_two_operators_stay_away_from` failed, since no node answered `bulkhead found` within its default of 2 s. That test is unchanged.

**Mended later.** With the keys of a quorum, `admin close --round` now returns once the window is agreed, as it always did without `--round`. The test's wait is gone again. While workers are down, the command waits for its `--patience`, and then says that it is not done.
With fewer keys it still returns once its own operators have been asked, and says so, since one script may speak for several administrators in turn.
