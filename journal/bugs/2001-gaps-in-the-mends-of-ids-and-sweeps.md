# 2001 to 2003: Gaps in the mends of ids and sweeps

**Found by** an independent test of the mends of [1961](1961-ids-are-given-out-again.md) and [1985](1985-no-sweep-beside-a-second-input.md), on real processes. Each is a case of the old bug that its mend misses, so the mends stay.

| finding | how it shows | cause, by reading |
| --- | --- | --- |
| 2001 | After a restore by `rclone sync`, a reader that resumes misses three awards, in 2 of 2 runs. Hard links, and the loss of both lists, go unnoticed too | `lineage.json` never changes in a list's first life, so a sync skips it |
| 2002 | A carrier without sheets withdraws the 215 offers that its list shows as standing. That stays pending, in 2 of 2 runs, and it is offered loads | A sweep must also name the row whose single withdrawal is still pending |
| 2003 | After a restore, a stream that has sent only id 4 makes id 3 pass. Seen once | `note_given` keeps only the highest id |

No mend has been tried, and no test shows them.

2002 went with sweeps: see [2300](../2300-a-sheet-can-replace-a-series.md).

**Mended** by [ids that follow from the record](../2260-one-reader-one-store.md). The tests are now `tests::readers` (agent) and `agent::awards::resuming` (cli).
