# 77: After a power cut just as a rule was deployed, an operator never served it

**How it showed.** In 2 of 240 seeds that cut the power at that moment, one operator's worker was never given the new shard. With five operators back, no round cleared.

**Cause.** A block is delivered before it is synced, so the vault can have a shard's home while the log on disk lacks its deployment. The workers were fed from that log. When the
block was final again, the node announced only the shards that had no home.

**Mend.** A node announces every shard of a deployment that is new to its process. Such a shard does not count as fresh, since an earlier process may have had it served.

**Test.** `a_shard_is_assigned_although_it_had_a_home_before_its_deployment_was_in_the_log` in `control`. It puts that disk together, so it needs no race.

**Cost.** One more write of the vault at each start of a control node.

**Run again.** The 240 seeds of the first demonstration pass. They need `grace = true` now, since only five operators come back from the power cut.
