# 1961 and 1962: After a restore, a reader misses awards and events

**Found by** an independent test of the agent.

**How it showed.** A reader had 12 awards. The list was lost and made again, and a new award got the id 2. `Last-Event-ID: 12` gave an old award as 13, and never the new one. A restored backup and a folder made from the key do the same, and so does `/v1/events`.

**Cause.** Ids follow the order of learning, and every life of a folder counts from where its disk ends. A foreign id was refused only while it was above the latest.

**Mend.** Ids stay 1, 2, 3. A list that knows of an earlier life resumes only from ids that its backup had, or that the stream or a page of events has sent since. Others get 422 with the cause (`batches/lineage.rs`).
The list of awards, the page and the webhook vouch for no id. A list knows of an earlier life if:

- its file `lineage.json` is a copy;
- it is gone, and the other list is not;
- it began empty, and finds an earlier award or offer in a round where the folder signed nothing.

**Cost.** Such a list syncs a small file before it first sends a batch. It refuses an id that a program has taken from the list of awards, the status or a webhook. A folder that was moved by copying, and a further device of an account, count as such too.

**Still open.** Of two readers of one feed, the second is not refused once the first has been sent its id. With bare ids without gaps, no mend exists: the two then send the very same request, and P210 allows no repeat to the first.
A snapshot of the file system, a backup that is written into the existing files or is of the last release, and a lost folder whose party has had no award or offer are not noticed. A webhook's `after` is not checked.

**An attempt.** In commit 5dd5e8c2, a list that may have had a longer life skips to an id from the clock, and an id in the gap gets 422. The finder's scripts held with it.
It is not in the product: it breaks the documented "without gaps" for any agent that first starts after an award, it cannot notice a snapshot of the file system, and much of the suite was not run on it.

| other option | against it |
| --- | --- |
| Refuse ids above the highest that was sent, in every life | A program could never go from the list to the stream |
| Send everything again, and refuse nothing | If that answer is lost, the reader's next try passes for a current one |
| Name the list in the id, as in `12@abc` | Programs parse the id as a number |
| Start every list from the clock | A first folder would no longer count 1, 2, 3 |

**Tests.** `agent::awards::resuming` (cli) and `batches::lineage` (agent). `so_is_one_that_another_reader_has_been_sent_since` is expected to fail.

**Mended** by [ids that follow from the record](../2260-one-reader-one-store.md). The tests are now `tests::readers` (agent) and `agent::awards::resuming` (cli).
