# 1914: A load that could not have run ended as `unknown`

**Found by** an independent test of the mend of 1721.

**How it showed.** A load's first round was 50. Its agent was off during round 1, whose record a refounding lost. The load became `unknown`, and ran no more.

**Cause.** With neither listing nor results, every live load was taken to have run.

**Mend.** A load has not run if its first round is later, the record with the round's postings is kept, and no folder signed its reference there. The first round alone would not do, since another folder may have posted the reference earlier.

**Cost.** The load is `held` until its owner resumes it, as after any listing that cannot be made again.
If the postings' record is lost too, nobody can tell what another folder did. To resume the load then takes the flag `unrecorded`, and without that it can only end as `unknown`.

**Tests.** `a_load_outlives_a_lost_round_before_its_first`, `a_load_is_held_if_a_round_before_its_first_is_lost_with_its_postings` and `a_load_that_another_folder_ran_early_in_a_lost_round_runs_no_more` (cli).
