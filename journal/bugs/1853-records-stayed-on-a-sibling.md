# 1853: `finish` left kept records on a worker that did not serve them

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** The survivors had once given up their cold stores, and a shard had moved. All three had round 0 on a disk, and nobody could read it after the refounding.

**Cause.** A worker's note of the horizon outlives the store, and `finish` passed over all records before it.

**Mend.** It counts and gathers every record that is on a disk. An operator that has no cold store claims no cold records.

**Cost.** `finish` looks at the name of every window since the first.

**Test.** `the_note_of_a_cold_store_that_was_given_up_strands_no_record` (cli).
