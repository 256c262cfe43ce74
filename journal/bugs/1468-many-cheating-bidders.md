# Many cheating bidders can slow a worker (finding 1468, open)

**How it showed.** A review of the documents and the journal listed it. Many cheating bidders together can empty the pool, delay results, and slow a worker until honest sheets miss the close.

**Cause.** The limits on a worker's work are for each party.

**Mend.** None has been tried yet.

**Test.** `an_honest_party_loses_no_sheet_however_many_others_flood` (lab) is expected to fail. On slowed workers, all 80 honest sheets are saved beside one flooding party, and 29 beside 59.
