# 1371: An operator that was killed while a shard was added waited for a person

**Found by** an independent test of the core.

**How it showed.** The operator had rebooted once, long before. With two others away, it waited for `vouch` in the new shard, and rounds stopped.

**Cause.** A witness said from which deployment on it had watched all shards. A shard that was added to an older deployment was never covered.

**Mend.** It also says, for each running deployment, from which shard on (`folder::WatchedShards`). The argument is the same: a shard that the ledger does not have yet has been served by nobody. The control node and the worker had a copy each of this logic, and now share one.

**Test.** `it_serves_the_new_shard_while_two_others_are_away` (lab). It fails if the control node goes by the deployment alone. Its first form passed without the mend, since the new shard's round opened only after the restart. The original case on real processes now goes on with five.
