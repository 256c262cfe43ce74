# After a refounding, deleting a `horizon` had nothing written again

**Found by** an independent test of storage, as a lead, and then shown by one of the operator's tools.

**How it showed.** Objects of rounds from before a refounding were damaged, and the `horizon` beside them was deleted, as the runbook says. The worker stayed ready, and wrote none of them again.

**Cause.** Kept rounds stay in the ancestor's part of the store. Once the successor had a horizon in its own part, it read no other.

**Mend.** A worker sees to it that each ancestor's part has a horizon, and notes that in its own part. If one of those goes afterwards, its own horizon falls to the start.

To take the lowest of the horizons would have been simpler. But stores of 8ac24a05 have kept rounds beyond their ancestor's horizon. All operators would then have taken those for lost at once.

**Cost.** In a successor, each look at the store reads one more small object, and another for each ancestor.

**Test.** `kept_rounds_are_written_again_once_the_horizon_beside_them_is_deleted`.
