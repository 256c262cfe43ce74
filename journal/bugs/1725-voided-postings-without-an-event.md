# 1725: Some voided postings got no event

**Found by** an independent test of the mends.

**How it showed.** A posting for the round after the first void one got no `posting.dropped`. Nor did one whose agent was off through two refoundings.

**Cause.** `announce_dropped_postings` looked only at the first void round of the latest refounding.

**Mend.** It looks at that of every refounding, and reads the folder's journals of the void rounds. A reference that the folder has posted again for the same round gets no event.
The operators no longer have a void round's sheets, so only the folder that signed one tells of it.

**Cost.** Those journals are read at each start.

**Test.** `every_void_posting_gets_an_event_after_two_refoundings` (cli).
