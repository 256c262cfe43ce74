# 1716: A spare did not start while its store was away

**Found by** an independent test of the mends.

**How it showed.** It exited with "does not exist", while its siblings started.

**Cause.** Only a call to the store noted its mount, and a spare makes none.

**Mend.** A start notes it.

**Test.** `a_node_that_has_made_no_call_also_starts_while_its_store_is_away` (cold-store), which failed before.
