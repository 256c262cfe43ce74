# A backup that looked current took a shard from its live worker (finding 218)

**How it showed.** An independent tester of [the mend of 201](501-an-old-layout.md) restored a control node's backup from before a drain, after a power cut of all nodes. In three runs of six it gave a shard back to the worker
that was gone. With two other operators down, the five then cleared nothing. No bid was lost.

**Cause.** Which worker has which shard was on one disk, the control node's. The mends of [195](495-a-forgotten-layout.md) and 201 each named a case in which not to believe that disk, and then asked the workers what they
were serving. But nothing need show that a disk is old, and a worker that has restarted serves nothing.

**Mend.** No case is told from another any more. Each shard's home has a *stamp*, which is the ledger's height when the shard last moved or its worker last caught up with it. Every worker keeps a copy of all homes in its folder, and
shows it when it calls. For each shard the latest stamp counts, whoever has it. The control node takes that in before it gives the caller anything.
The two earlier mechanisms are gone: an old disk does not forget its homes, and what a worker says that it serves places nothing.

**What it does not cover.** Until a worker with the later copy has called, the control node goes by what it has. If that gives the shard to a live sibling, and the sibling catches up first, the shard stays there.
It now waits for all its workers if it has reason to doubt its disk: see [finding 259](559-a-stale-copy-ends-an-incarnation.md).
A worker writes its copy in the background, so that a disk that hangs does not stop its feed. A power cut can therefore lose the last change from that copy. A backup still forgets `bulkhead drain`.

**Cost.** The feed, the vault and a worker's folder have a new format. The control node and each worker sync once more whenever a worker has caught up with a shard.

**Tests.** In `control`: `and_one_on_a_backup_that_nothing_shows_to_be_old` and `and_one_on_such_a_backup_whose_workers_have_restarted_too`, which both failed before.
`nor_does_one_that_was_away_while_a_sibling_caught_up_with_them` guards the mend itself. `verify/scenarios/218-a-backup-from-before-a-drain.sh` stages it on real processes, and failed before too.
It restores only the vault, since in four tries with a whole backup the log showed that to be old.
