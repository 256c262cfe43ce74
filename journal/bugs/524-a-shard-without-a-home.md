# An operator whose workers were all draining served no new shard, and said that it was ready (finding 224)

**How it showed.** An independent tester interrupted a `drain` of an operator's only worker, and deployed a rule. `status` said "ready" and "serving 1 of 1". With two other operators down, no bid was saved.

**Cause.** A new shard never went to a draining worker, even if there was no other. `status` lists only the shards that have a home.

**Mend.** A draining worker is the last resort, and passes the shard on with its others once a sibling comes. So a shard stays without a home only while every worker is lost, which `status` shows.

**Test.** `a_draining_worker_gets_a_new_shard_only_if_no_other_is_there` in `control`, which failed before.

In the tester's case the operator now serves 2 of 2, and the bid is saved.

**Cost.** None.
