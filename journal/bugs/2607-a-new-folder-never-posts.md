# 2607. After the migration, a new folder can refuse every posting

**Seen.** In `formats::twelve`, a new folder of a shipper answers a posting with 503: "the agent has yet to read the rounds from before the upgrade".
With eight copies of the test side by side, four answered rightly within half a second. The other four gave 503 six times in a row, over two minutes. Nothing is sent, so no load is awarded twice.

**Cause.** A deadlock on the store's lock, which is fair. The reader of the past ran 16 rounds in one buffered stream, and did not poll that while it wrote a finished batch.
A round from before the migration changes the store itself. If it was waiting in line, it was given the lock and never ran, and the batch waited behind it. No change of that folder's state could be made after that.
We had suspected the cold stores and the reader of the rule's other version. A trace of six copies showed that the rounds left unread were those with postings, and that their sheets had come.

**Mend.** The readings go on while a batch is written.

**Test.** `readings_that_wait_for_the_store_do_not_hold_up_the_note_of_those_that_are_done` wedges every time without it. `formats::twelve` accepts no 503 again: 2 of 6 copies failed before, and 0 of 6 after.
