# 1715: After the mend of 1625, an outage that gave EIO was a loss of everything

**Found by** an independent test of the mends.

**How it showed.** For 40 s all reads of a sound store failed, and a worker fetched its whole history again. Nothing was lost.

**Cause.** One EIO made an object lost, the horizon too, as long as the folder could be listed.

**Mend.** It is lost only if another object can be written and read just then, and a second read fails too.

**Test.** CI has none, since it takes injected errors. The original case and that of 1625 were run again on real processes.
