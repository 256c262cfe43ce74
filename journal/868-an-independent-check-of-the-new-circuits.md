# An independent check of the new circuits

## Results
The search, the tournaments and the ranking were mostly tested at prices set by hand. `tests/all/edges.rs` takes those of 60 ms, for shards on both sides of each change of strategy. Lists have 0 to 1,024 rows, around the sizes of
blocks, heats and words. Their bids are all zero, all ones, of two values, rising, falling or mixed. One generator chains searches, tournaments and sums under conditions and loops, so that what the engine remembers of one meets the next.

| programs from fresh seeds, each at three prices | before the ranking and the new sort | with them |
| --- | --- | --- |
| searches | 2,229 | 5,363 |
| pairs of tournaments | 3,223 | 7,882 |
| chained steps | 1,398 | 3,372 |
| whole rules, on fresh bids | 763 | 1,988 |
| passes, counts and conditions | | 5,440 |
| sorts | | 4,204 |
| the general generator, on its own workloads | | 5,908 |

**None differed from the interpreter.** Batches of full size were not compared: a cheaper exchange stands for them. The sort was checked by its own author.

## Masks
By reading, whatever picks a circuit follows from agreed values.
- A shard's size comes from the settled table, from which sheets that were left out have been subtracted.
- A worker's memory decides only how many streams run at once.
- A dry run changes its own copy of the engine. The two caches that copies share hold footprints, which read no price.
- The planners use whole numbers. Routes take their numbers from a counter of the process, but those are only tested for equality.
