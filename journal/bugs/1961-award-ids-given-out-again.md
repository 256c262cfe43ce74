# After a restore, the stream of awards skipped an award (finding 1961, partly open)

**Found by** an independent test of the agent.

**How it showed.** A reader had 12 awards. The list was lost and made again, and a new award got the id 2. `Last-Event-ID: 12` gave an old award as 13, and never the new one. A restored backup and a folder made from the key did the same.

**Cause.** Ids follow the order of learning, and every life of a folder counted from where its disk ended. A foreign id was refused only while it was above the latest.

**Mend.** A list that may have had a longer life skips to an id from the clock, and an id in the gap gets 422. The list skips if:

- Its `stamp.json` is not the very file that the agent wrote, or names a later id. Each batch replaces the stamp, or `rsync` would leave it in place.
- It has no stamp, and its folder is a copy that kept its times. That is a backup of the previous release.
- It learns of an award or offer from before the folder joined, or of any while such rounds are unread.

**Options that lost,** on paper:

| option | why not |
| --- | --- |
| Refuse ids above the highest that was shown | The page, or a second program on the same socket, raises the mark for a stale reader |
| Name the list in the id, as in `12@abc` | Programs parse the id as a number |
| Start every list from the clock | A first folder would no longer count 1, 2, 3 |

**Cost.** One more small file is replaced for each batch. Ids have a gap after a restore, after a copy, and if the agent first starts after an award. A program that counted events instead of reading the last id gets 422 there. `shipper events` and `verify/history/confirming.py` did so, and now read the id.

**Still open.** See 1962.

**Tests.** `agent::awards::resuming` (cli) and `batches::tests` (agent).
