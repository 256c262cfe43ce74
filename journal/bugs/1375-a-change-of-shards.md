# 1375: A rule was refused its second shard again, and a change of shards loses the leases

**Found by** an independent test of the core.

## The second shard
**How it showed.** After `admin shards lane 1`, a drain and its undoing, `admin shards lane 2` was declined for memory, beside an idle worker.

**Cause.** The drain put the ended shard beside the live one. An ended shard never moved again, and the check of room prices a shard where it lies.

**Mend.** An ended shard leaves a worker that has another of its deployment, for one that has none and is no spare.

**Test.** `an_ended_shard_goes_back_to_an_idle_worker_that_is_no_spare` (control), which failed before. The original case on real processes holds.

## The leases, which are open
A party that borrowed in round 0 finds nothing kept for it in round 2, if that round has another number of shards. Leases stay in one shard's server, and the party's intake shard has changed. They would have to go to a sibling worker, in a new message. That has not been tried. No saved sheet is lost.

`verify/scenarios/1375-a-lease-through-a-change-of-shards.sh` is expected to fail.
