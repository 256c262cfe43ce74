# 1924: A report went by the worker's note of its cold records

**Found by** an independent test of the mends, as a lead.

**How it showed.** A plan called a round kept, with no word of a loss, although every store lacked it. If the workers' notes were gone, it called rounds lost that every store had.

**Cause.** A report read the horizon from the worker's disk, and never asked the store.

**Mend.** It reads the store's horizon, and the list of contents of each window before that. The note counts only where the store gives an error, since [an error is no loss](1855-an-error-was-taken-for-a-loss.md).
The pieces are not read, so a record that has rotted is still found only by the workers.

**Cost.** `report`, and a survivor's `plan` and `sign`, each read one small object for each cold window of each shard, eight at a time. So their time now grows with the cluster's age. Reports keep their format.

**Tests.** `a_plan_declares_the_records_that_the_cold_stores_lack` and `a_plan_keeps_cold_records_of_which_no_worker_has_a_note` (cli).
