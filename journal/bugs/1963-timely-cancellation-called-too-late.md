# The board called a timely cancellation too late (finding 1963)

**Found by** an independent test of the agent.

**How it showed.** An awarded posting was posted for a second award, and cancelled before the close. It did not run, but its row said "Too late to cancel".

**Cause.** The page took any earlier award of the reference for the one that the cancellation was meant to prevent.

**Mend.** A withdrawal that has taken back a posting of its own round, and is of none of this folder's loads, reads "Cancelled". A second line says that the earlier run stands, since the page cannot tell whether the user knew of it.

**Test.** "a file asks before it brings a cancelled posting back, and an awarded one is called so" in `crates/agent/browser/postings.test.js`.
