# Other devices posted a load's reference unasked

**Found by** a review of the documented limits.

**How it showed.** While load 1 was open in round 1, `bidder --round 2 post 1` was saved with no question, so two carriers could win it.

**Cause.** For `post`, to name the round counted as `--repost`, and a script always names it. Nor did a load look at what had been posted for the round after its own.

**Mend.** `post` has the agent's doubts, from [the history of references](1401-a-new-folder-reposts-what-has-ended.md), and the options that answer them. A load is not posted while its reference is posted for a later round, or runs or is awarded under another version. The list's `hindrance` says so.

**Other ways.** To mark a load's reference at the exchange would let other devices refuse it outright. That takes a row of the quota for each load, or a new field in a posting.

**Cost.** A script that posts one reference in round after round needs `--repost`.

**Test.** `loads::references::a_load_and_a_posting_from_another_folder_do_not_run_side_by_side` (cli).

**A load that expires without running** had no trace at the exchange, so another folder posted its reference unasked. The agent now withdraws the reference before it calls such a load expired, with a version too low to replace a posting.
That takes a row of the quota, but none that a live load could use. The test is `another_folder_knows_of_a_load_that_expired_without_ever_running`.

**What is left.** With no spare row, or under a rule that is retired, the load expires without a trace. To wait for a row would let dead loads keep live ones from running. `another_folder_knows_of_more_expired_loads_than_the_quota_has_rows` is expected to fail.

**Ended.** [The ledger now holds each load](../2220-the-ledger-holds-each-load.md). A reference is one load on every device, and one that expires without a run leaves an end like any other.
The test is `two_devices_have_one_load_under_a_reference_with_the_last_terms_and_the_same_end` (agent).
