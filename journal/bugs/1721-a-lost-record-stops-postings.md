# 1721: a lost record stops postings and the list of awards (open)

**Found by** an independent test of refoundings. It is a regression: 8ac24a05 answered 200.

**How it showed.** After a refounding whose plan said `LOST: records`, a shipper on an empty folder, or on a whole one that 8ac24a05 wrote, got 503 for its postings. A carrier on an empty folder got 503 from `/v1/awards`.

**Cause.** `history::read_until` and `read_missed_rounds` read every round since the party's admission. No client is told that a record is lost, so they wait without end.

**Mend.** None was tried, for lack of time. The operators, or else the owner, must say that a round is lost: a timer cannot tell it from a cold store that is away.

**Test.** None yet.
