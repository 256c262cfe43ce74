# 1725: Some voided postings get no event (open)

**Found by** an independent test of the mends.

**How it showed.** A posting for the round after the first void one got no `posting.dropped`. Nor did one whose agent was off through two refoundings.

**Cause.** `announce_dropped_postings` looks only at the first void round of the latest refounding.

**Mend.** None was tried yet.

**Test.** None yet.
