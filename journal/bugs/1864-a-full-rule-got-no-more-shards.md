# 1864: A rule that filled over half of its worker was refused more shards

**Found by** an independent test of the core.

**How it showed.** With one shard and two idle workers, `admin shards lane 3` was declined for a lack of disk or memory.

**Cause.** The check of room added each new shard to the fullest worker, although it would go to an idle one.

**Mend.** The check gives each new shard to the emptiest worker. If some workers are lost or draining, it takes those to be the emptiest.

**Test.** `new_shards_are_priced_on_the_workers_that_have_most_room` (control).
