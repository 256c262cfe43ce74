# A shard could move to a worker that had no room for it (finding 147)

**How it showed.** By reading, as one of the exceptions of finding 94. When three of four workers were lost, the fourth got four shards, each with a capacity for a whole worker.

**Cause.** Placement counted shards, and knew nothing of their sizes.

**Mend.** A shard moves only to a worker that has room for its [demand](446-several-deployments.md) beside those of its own shards, or that has no other shard. A window that is already open
takes its room for batches from the shards that the worker has when it is cleared.

**Test.** `a_worker_takes_over_only_the_shards_that_it_has_room_for` in `control`. The case `moved` of `verify/history/memory.py` [moves a full shard](394-the-largest-rounds.md#the-runs) between real processes.

**Cost.** If its siblings are full, a lost worker's shard is not served by that operator until a worker is added, and a drain waits likewise.
