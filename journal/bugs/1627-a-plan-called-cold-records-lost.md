# A plan called cold records lost

**Found by** an independent test of storage, as a lead, and then shown by one of the operator's tools.

**How it showed.** The plan said `LOST: records` of rounds that every survivor had in its cold store. That happened once a rule had gone down to fewer shards, or if a successor was refounded before its workers had run.

**Cause.** A report goes by the worker's note of its cold store's horizon. It read that only for a shard with a record or a book on the disk, and `finish` put the note aside.

**Mend.** Every note is read. It stays at `finish`, and every worker of the operator gets the latest. It is lowered to the first void round, so that no reopened round passes for stored. There is no cost.

**Tests.** `the_cold_records_of_a_shard_that_has_ended_are_not_called_lost` and `cold_stores_count_after_damaged_snapshots_and_in_a_successor_that_has_never_run`.
