# 1623: A cold store that was moved by the runbook lacked its newest windows

**Found by** an independent test of the operator's tools.

**How it showed.** Each operator copied its objects, and four rounds later the `horizon` objects. All were ready on their new stores, and deleted the old ones. Three rounds could then be read nowhere.

**Cause.** The runbook said to copy the horizons last, and not to stop the nodes. So the copy claimed windows that it lacked. At a start only the oldest window was checked.

**Mend.** At a start both keepers also check from the newest back, until they find one that is whole. What is missing is fetched from the peers, and the node is not ready meanwhile. The runbook has the nodes stopped for a last copy.

**Tests.** `a_copy_of_a_store_that_lacks_the_newest_windows_is_filled` (client) and `a_copy_that_lacks_the_newest_volumes_is_found_out_at_the_start` (cold-store), which failed before.
