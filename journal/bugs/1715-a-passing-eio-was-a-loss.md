# 1715: After the mend of 1625, an outage that gave EIO was a loss of everything

**Found by** an independent test of the mends.

**How it showed.** For 40 s all reads of a sound store failed, and a worker fetched its whole history again. Nothing was lost.

**Cause.** One EIO made an object lost, the horizon too, as long as the folder could be listed.

**Mend.** An error in reading a horizon is an outage, and each look at the store begins there. A horizon on a bad sector needs the operator to delete it.

**What failed.** A first mend wrote and read a probe, and took the object for lost if that worked. The original case still failed, since a file that has just been written can be read while the others cannot.

**Test.** CI has none, since it takes injected errors. The original case and that of 1625 were run again on real processes.

**Since then.** [1855](1855-an-error-was-taken-for-a-loss.md) has replaced this mend, and has the tests for this case.
