# 1372: A worker that was down for 7 s used the spare up for good

**Found by** an independent test of the core.

**How it showed.** Only a retired rule's shard moved to the spare. The worker came back with the other, and the operator had no spare from then on.

**Cause.** There were three. A spare that had taken one shard was no spare for the next. A finished rule's shards counted as load. And nothing ever freed a spare.

**Mend.** All of a silent worker's shards go to the spare together, as far as it has room. A finished rule's shards are ended. If all workers are there and too few are spares, one with a single shard gives it to a sibling that has room, which also mends an operator that is in that state today.

**Tests.** `all_shards_of_a_silent_worker_go_to_the_spare_together` and `a_spare_that_was_used_up_is_freed` (control), which failed before. The original case on real processes holds.
