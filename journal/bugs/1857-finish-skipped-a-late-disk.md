# 1857: A repeated `finish` left a worker's folder in the old cluster

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A worker's disk was not mounted at `finish`. Its operator mounted it and repeated the command, which succeeded. The worker then refused its folder.

**Cause.** `finish` returned as soon as the control node's folder had joined.

**Mend.** It converts any worker's folder that has not joined, and copies its records to where the control node has the shards.

**Test.** `a_repeated_finish_takes_in_a_disk_that_was_not_mounted` (cli).
