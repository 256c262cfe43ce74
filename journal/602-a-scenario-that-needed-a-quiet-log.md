# A scenario held only if the log was at rest (finding 302)

**How it showed.** CI found it. `backup-in-place` had no result in one run on a busy machine, and in 3 of 47 repeats. With a fraction of a core it failed far more often.

**Cause.** The scenario takes three operators' backups a moment after the last motion. In the failed runs that we read, all three control nodes had voted after that, so peers showed each a vote that its disk had forgotten.
Such a node does not vote until five others have ordered its return, and there were four. That is three faulty operators, for which [the threat model](../docs/threat-model.md) promises no progress. So the test asked for what is not promised.

**Mend.** The scenario waits until the log is at rest before the backups. Its faults, limits and assertion are as they were. An independent review found the old test wrong, and with its changes this one is as strict.

**What it shows of the system.** A cluster does not go on by itself if three control nodes are put back to backups at once, and each has voted since. Nothing wrong is answered. No mend of that was tried.
