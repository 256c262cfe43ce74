# A scenario held only if the log was at rest (finding 302)

**How it showed.** CI found it. `backup-in-place` had no result in one run on a busy machine, and in 3 of 47 repeats. With a fraction of a core it failed far more often.

**Cause.** Even an idle log votes, to pass over a leader that looks slow. In the failed runs that we read, all three control nodes had voted after their backups, so peers showed each a vote that its disk had forgotten.
Such a node does not vote until five others have ordered its return, and there were four. That is three faulty operators, for which [the threat model](../../docs/threat-model.md) promises no progress. So the test asked for what is not promised.

**Mend.** If a control node's votes on disk differ from its backup's, that backup is taken anew before it is copied over the files. So no control node forgets a vote. Runs in which one or two did, by chance, no longer occur. The workers' backups, the faults, the limits and the assertion are as they were.
A first try waited for the log to be at rest, and still failed twice in about 40 runs. An independent review read both.

**What it shows of the system.** A cluster does not go on by itself if three control nodes are put back to backups at once, and each has voted since. Nothing wrong is answered. No mend of that was tried.
