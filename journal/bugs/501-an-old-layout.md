# A restored control node took a shard from the worker that served it (finding 201)

**How it showed.** An independent tester repeated [195](495-a-forgotten-layout.md) with a backup from before the drain in place of an empty disk. Five sound operators again cleared nothing.

**Cause.** That mend heard the workers only about shards that had no home. An old vault has homes, and they were believed.

**Mend.** A control node that finds its disk to be old forgets where the shards are, and so learns that from its workers.

**Test.** `so_does_one_on_a_disk_that_it_knows_to_be_old` in `control`.

**Cost.** That of 195. By a reading, a backup is still believed if nothing shows it to be old: the node has rebooted, and has neither restarted nor voted since the backup.
