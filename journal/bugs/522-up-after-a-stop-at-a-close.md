# `up --period` never started again after a stop at a close (finding 222)

**How it showed.** An independent tester pressed Ctrl-C while the log had a seal of one of two shards. Every later start exited with 1, so the window's saved bids got no result.

**Cause.** `up` sets a new schedule at each start. The ledger refuses one that puts off the close of a shard with a seal. `up` took that for fatal and ended its nodes, before the other shard could seal.

**Mend.** `up` says why it waits, keeps the nodes running, and tries again with the round that is open by then.

**Test.** `a_cluster_that_was_stopped_with_one_of_two_shards_sealed_comes_up_again` in `cli`, which failed before.

In the tester's case, four of four starts now come up.

**Cost.** Such a start waits until that window is agreed.
