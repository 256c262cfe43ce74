# A witness vouched for a backup from another machine (finding 170)

**How it showed.** An independent tester of the operator's tools moved three workers' folders to second machines, and backed them up there. A bid was saved. The backups were then restored on the first machines,
which had not rebooted. The workers took their disks for current, the bid was lost, and a dearer carrier won. Nobody cheated.

**Cause.** A witness accepts a journal that begins with what it has seen, since a kill can come between a sync and its note. The first machine's witness had missed the whole run on the second, which had only made the journals longer.

**Mend.** Each start of a node writes a small journal under a new random name, and removes the one before. A witness already withdraws its word if it finds a journal that it does not know, or misses one.
So it does after any start that it has not watched. That covers control nodes too, and a worker whose address is changed and changed back.

**Tests.** `it_does_not_outlast_a_start_on_another_machine` in the simulator's `witness`, and the tester's script, `verify/scenarios/170-a-stale-witness.sh`.

The worker's test that lists a disk's journals now expects this one too.

**Cost.** Each start takes a sync and a removal more. A folder that is moved away and back within one boot counts as refuted, so it waits for five others and cannot be vouched for.

**What no witness can see.** If a folder is *copied* to another machine and runs there, the original is an old disk that its witness still speaks for. A worker finds the later incarnation in the log,
but a control node whose peers are away does not. The runbook now says to remove the original.
