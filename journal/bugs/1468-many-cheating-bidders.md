# Many cheating bidders can slow a worker (finding 1468, open)

**How it showed.** A review of the documents and the journal listed it. Many cheating bidders together can empty the pool, delay results, and slow a worker until honest sheets miss the close.

**Cause.** The limits on a worker's work are for each party.

**Mend.** None has been tried yet.

**Test.** None shows it. No attempt was made to reproduce it.
