# One flipped bit was taken for a torn tail

**How it showed.** An independent check flipped one bit in each of three journals. A worker cut 60 receipted sheets off its disk, and went on as if that disk were whole.
A retired folder became an empty one, and retired its successor. A bidder's command succeeded, and emptied its journal of keys.

**Cause.** A journal was cut at its first bad page. That is right for pages that were never synced, and nothing said which those were.

**Mend.** A journal's file now begins with a header that says how many bytes were synced. It is written after each sync, and reaches the disk with the next sync or in
the kernel's own time. So it may say too little, and never too much. The pages are checked against it before the library may repair them. A bad page beyond that length
is a torn tail. One within it is damage: the journal does not open, and nothing is cut.

We did not go by "a good page behind a bad one". A power cut can leave that picture at all seven operators at once, and then none could vouch for the others. It would
also miss every journal of one page.

| what is damaged | what happens |
| --- | --- |
| a worker's sheets, or its history of incarnations | At its start the worker copies the file to `damaged-…`, keeps the sheets that come before the damage, and forgets that shard's history. So it rebuilds as an old disk does, with no claim to grace |
| a stored record | It is fetched again, and stays as it is until a peer has given a whole one |
| a folder's record of itself, any journal of a control node, or any of a bidder | The process exits with 1, and names the journal |

**What it cannot see.** If the power fails before the header has followed the very last sync, and that last commit is damaged too before the journal is next opened, it passes
for a torn tail. (A stored record or a full volume may not be opened for a long time. Those can have no torn tail, so each of their pages must be good.) A file
that has lost every byte passes for an empty journal, except in a folder's record of itself. Either disk is then an old one that does not know it.

**Tests.** `a_flipped_bit_is_harmless_or_an_error_and_nothing_is_cut` in `simulator`; `a_worker_keeps_a_damaged_journal_aside_and_rebuilds` and
`a_record_with_a_flipped_bit_is_not_cut_while_no_peer_has_given_another` in `worker`; `a_retired_folder_with_a_flipped_bit_does_not_come_back` in `folder`;
`a_damaged_vault_is_refused_and_kept` in `control`. The planted bug `damage-taken-for-a-torn-tail` removes the mend. Seeds from 6,000,000 on flip bits in workers' journals.

**Cost.** The format of every journal has changed, and each is 4 KiB longer. A commit takes one more small write, and its flush one more page. It takes no more flushes.
A journal is read twice when it is opened.

**An independent attack** ended processes at every moment of a journal's opening, repair and commits, by kills, power cuts, failed syncs and full disks, and none of that was taken
for damage (`no_kill_power_cut_or_failed_write_is_taken_for_damage`). Three journals that had lost every byte passed for old disks, and lost no bid
(`three_journals_that_have_lost_every_byte_lose_no_saved_bid`). It found [111](411-readable-sheets-were-given-up.md).
