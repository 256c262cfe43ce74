# 1725: some void postings get no `posting.dropped` (open)

**Found by** an independent test of refoundings.

**How it showed.** A posting for the round after the open one vanished in a refounding, with no event. An agent that was off through two refoundings had no event for the first one's posting.

**Cause.** `announce_dropped_postings` looks only at the first void round of the latest refounding. Also, `Dropped::of` calls a round void only if its genesis differs from that of the round in which its postings were sent.

**Mend.** None was tried, for lack of time.

**Test.** None yet.
