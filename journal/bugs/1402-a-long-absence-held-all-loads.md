# A long absence held all loads, and resuming revived cancelled ones

**Found by** a review of the documented limits.

**How it showed.** An agent that was away for over four rounds held every load. On a restored folder, resuming them posted one that had been called `cancelled`.

**Cause.** The ledger forgets a listing, and that was the only place where the agent looked for a withdrawal.

**Mend.** The client makes an old listing again from the records, and loads read it as any other. A restored folder comes to `cancelled` or `awarded` by itself, and resuming changes neither.
A load is called `cancelled` only after the results of the round whose sheets have the withdrawal, and a refounding keeps that round. So the first void round's withdrawals are read from the record as well. At first they were not, and resuming after a refounding still revived the load.

**Test.** `loads::a_cancellation_outlasts_a_restored_folder` and `a_restored_folder_does_not_post_a_load_that_was_awarded_since` (cli). Both expected `held`. `a_listing_that_cannot_be_made_again_holds_the_loads` now has what they checked of holding and resuming. `disaster::a_restored_folder_cannot_resume_a_load_that_a_void_listing_has_cancelled` has the refounding.
