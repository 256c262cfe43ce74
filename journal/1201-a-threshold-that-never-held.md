# A threshold that never held

## The problem
[A review](1131-a-review-of-changed-tests.md) found that `passes_on_the_same_keys_share_their_comparisons` demanded 16 of 48 programs to be sooner, where it had once demanded 32. Either the engine had got worse, or the test had been wrong.

## What we tried
- **A wrong guess.** A third of the programs have lists of eight rows at most, and none of those is sooner. So we ran all 48 on lists of up to 36 rows, and expected 36 to be. Only 24 are. We did not look further for a workload that gives 32.
- **The test at its own commit,** "Compare once for all passes, count in leaps, and merge chains of conditions". It fails there, with 20. All 96 counts of exchanges are the same as today's. So nothing was lost, and the threshold was wrong from the start.

## The replacement
The programs and workloads are the same, and no slack is left. Each program may take no more exchanges than it does now, none may be later than without sharing, and all 20 must be sooner and all 39 ranked.
The first form would have let any one program get slower, and this one fails on one more exchange in any.
