# Old witnesses slowed a node's start

**Found by** runs of the tests on a shared machine.

**How it showed.** A killed node must leave its witness in shared memory, and it is removed only an hour after its folder has gone. An hour of tests left over 8,000. Opening one witness made 83,401 reads on such a machine.

**Cause.** Each opening of a witness, so each start of a control node or a shard, first read all the others to look for orphans.

**Mend.** A process looks once, on a thread that nothing waits for. The rule for removal is the same, so tests still leave their files for an hour.

**Test.** `a_node_that_starts_does_not_wait_to_read_the_witnesses_of_others` in `host` counts the reads. It fails if the start does the sweep.
