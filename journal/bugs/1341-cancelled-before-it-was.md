# The page called a load cancelled while it could be won

**Found by** an independent test of the page.

**How it showed.** A load was cancelled while its auction was open. *My postings* said *Cancelled*, and a carrier then won it.

**Cause.** The row was that of the withdrawal for the next round, and the page did not know that it belonged to a load.

**Mend.** The list of postings gives each load's state. The row says *To be cancelled, unless it is awarded first*, and then what came of that.

**Test.** `crates/agent/browser/postings.test.js`.
