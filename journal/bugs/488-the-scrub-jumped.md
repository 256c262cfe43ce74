# The scrub jumped with each new record (finding 188)

**How it showed.** An independent tester of the operator's tools damaged 60 records at one worker, while a round closed each minute. After more than a full turn of checks, 11 were still unnoticed, and 17 in a second run.

**Cause.** It came with [the mend of 126](426-records-rotted-unnoticed.md). The place was a large count modulo the number of records, so each new record moved it at random.

**Mend.** The place is a window, and the next is the stored one before it.

**Test.** `every_window_has_its_turn_while_more_are_stored` in `worker`.

**Cost.** None.
