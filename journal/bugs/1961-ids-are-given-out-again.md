# 1961 and 1962: After a restore, a reader misses awards and events (open)

**Found by** an independent test of the agent.

**How it shows.** A reader had 12 awards. The list was lost and made again, and a new award got the id 2. `Last-Event-ID: 12` gave an old award as 13, and never the new one. A restored backup and a folder made from the key do the same, and so does `/v1/events`.

**Cause.** Ids follow the order of learning, and every life of a folder counts from where its disk ends. A foreign id is refused only while it is above the latest.

**An attempt.** In commit 5dd5e8c2, a list that may have had a longer life skips to an id from the clock, and an id in the gap gets 422. The finder's scripts held with it.
It is not in the product: it breaks the documented "without gaps" for any agent that first starts after an award, it cannot notice a snapshot of the file system, and much of the suite was not run on it.

| other option | against it |
| --- | --- |
| Refuse ids above the highest that was shown | The page, or a second program on the same socket, raises the mark for a stale reader |
| Name the list in the id, as in `12@abc` | Programs parse the id as a number |
| Start every list from the clock | A first folder would no longer count 1, 2, 3 |

**Tests.** Both of `agent::awards::resuming` (cli) are expected to fail.
