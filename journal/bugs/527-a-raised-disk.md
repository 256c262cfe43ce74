# A raised `disk_mib` was believed without the check of the disk (finding 227)

**How it showed.** An independent tester of [the mend of 161](461-a-disk-smaller-than-stated.md) suspected it, and a developer showed two ways. A control node that restarted with a higher figure approved quotas for it, while its worker ran on
under the old one or did not start. And a worker that restarted took 18 MiB on a disk of 20, of which other files had taken 15.

**Cause.** Only a worker measures its disk, and it never told the control node for which figure. It held a raised figure against the disk's size, where a new folder's is held against what is free.

**Mend.** A worker reports the figure with which it has started, and the vault keeps that. The control node goes by the least among its own and those of the workers that have shards or can get them. A raised figure must be free on the disk.
The figure that has passed still starts the worker, so no saved bid is kept away.

**What it does not cover.** A control node on a new disk believes its own figure until a worker has reported.

**Cost.** To raise `disk_mib`, an operator must restart its workers too. The report and the vault have one more part.

**Tests.** `a_raised_disk_counts_only_once_the_worker_has_started_with_it` in `control`, and `verify/scenarios/227-a-raised-disk.sh`. Both failed before.

**The sibling.** A raised `memory_mib` was believed before the workers had restarted with it. They now report both figures. `nor_does_a_raised_memory_count_before_that` in `control` fails without that.
