# A second refounding called all cold records lost

**Found by** an independent test of storage, as a lead from reading the code.

**How it showed.** If a successor is refounded before its workers have run, the plan says `LOST: records` of every round in the cold stores. Operators are told to look for a missing or lying report.

**Cause.** A report goes by the worker's note of its cold store's horizon, and `finish` put that note aside. A folder that had only the note, and no record or book of that shard, was not asked either.

**Mend.** The note stays, and every worker of the operator gets the latest. It is lowered to the first void round, so that no reopened round passes for stored. There is no cost.

**Test.** `cold_stores_count_after_damaged_snapshots_and_in_a_successor_that_has_never_run`.
