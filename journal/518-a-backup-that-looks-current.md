# A backup that looks current takes a shard from its live worker (finding 218, open)

**How it shows.** An independent tester of [the mend of 201](501-an-old-layout.md) restored a control node's backup from before a drain, after a power cut of all nodes. In three runs of six it gave a shard back to the worker
that was gone. With two other operators down, the five then cleared nothing. No bid was lost.

**Cause.** A drain leaves no trace in the log. If no peer shows the node a vote that it has forgotten, it does not know that its disk is old, and believes its layout.

**What is left to try.** No mend has been built. After any start that no witness speaks for, a worker that says it holds a shard could keep it, unless the vault's home says so too.

**Test.** `and_one_on_a_backup_that_nothing_shows_to_be_old` in `control` is expected to fail.
