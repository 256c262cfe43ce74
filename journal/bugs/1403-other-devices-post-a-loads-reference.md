# Other devices posted a load's reference unasked

**Found by** a review of the documented limits.

**How it showed.** While load 1 was open in round 1, `bidder --round 2 post 1` was saved with no question, so two carriers could win it.

**Cause.** For `post`, to name the round counted as `--repost`, and a script always names it. Nor did a load look at what had been posted for the round after its own.

**Mend.** `post` has the agent's doubts, from [the history of references](1401-a-new-folder-reposts-what-has-ended.md), and the options that answer them. A load is not posted while its reference is posted for a later round, or runs or is awarded under another version. The list's `hindrance` says so.

**Other ways.** To mark a load's reference at the exchange would let other devices refuse it outright. That takes a row of the quota for each load, or a new field in a posting.

**Cost.** A script that posts one reference in round after round needs `--repost`.

**Test.** `loads::references::a_load_and_a_posting_from_another_folder_do_not_run_side_by_side` (cli).

**Still open.** The exchange has no trace of a load that expired without ever running, so another folder posts its reference unasked. `another_folder_knows_of_a_load_that_expired_without_ever_running` is expected to fail.
