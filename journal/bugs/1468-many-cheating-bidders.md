# Many cheating bidders can slow a worker (finding 1468)

**How it showed.** A review of the documents and the journal listed it. Many cheating bidders together can empty the pool, delay results, and slow a worker until honest sheets miss the close.

**Cause.** The limits on a worker's work are for each party.

**Mend.** Since signatures are [verified afterwards](../2202-commit-first-and-check-afterwards.md), a flood delays receipts and results. An honest sheet is late only if more comes than a worker can read. Many parties can still empty the pool.

**Test.** `an_honest_party_loses_no_sheet_however_many_others_flood` (lab). On slowed workers, all 80 honest sheets are saved beside 59 flooding parties. Before, 29 were.
