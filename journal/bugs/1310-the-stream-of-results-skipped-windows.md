# The stream of results skipped windows

**Found by** an independent test of the agent.

**How it showed.** A reader that resumed after a refounding kept a void result, and never got the true one. After `bidder init` to a successor it skipped that version's first rounds.

**Cause.** An id named no cluster, and a deployment only if this folder had accepted it.

**Mend.** An id names its deployment and the cluster that reopened its round, unless each is the first. A reader resumes at the earliest round that has been voided since its id's cluster.

**Cost.** An id from before the upgrade that could be of several versions resumes at round 0, once.

**Test.** `a_reader_of_results_skips_no_round_of_a_version_that_the_folder_is_set_up_for_later` in `crates/cli/tests/cluster/agent/awards.rs`, which fails with 8ac24a05, and `a_void_award_stays_void_without_the_operators_and_a_reader_gets_the_true_result` in `crates/cli/tests/cluster/disaster/telling.rs`.
