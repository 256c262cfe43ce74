# The bar stayed off after an outage

**Found by** an independent test of the clients.

**How it showed.** After an outage across a close, a pending withdrawal in the extended round had no "Not saved yet".

**Cause.** The page stopped following a round once the status named a later one. But that goes by the clock, and goes back when the close is moved.

**Mend.** It follows a round until its last results are there.

**Cost.** None to speak of.

**Test.** `crates/agent/browser/unsaved.test.js`. It gives the bar such a status once, and then pauses real operators.
