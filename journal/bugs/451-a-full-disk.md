# On a full disk, a worker kept scratch bytes in memory without bound (finding 151)

**How it showed.** In the demonstration of finding 74. What the scratch file could not take stayed in memory until the next write to a journal failed, and a worker that is clearing writes to none.

**Mend.** A write that the scratch file refuses stops the worker, with exit code 1 and the reason, as any other failed write does. Nothing in a scratch file is the only copy.

**Test.** `a_worker_whose_scratch_file_is_refused_stops` in `worker`.

**Cost.** A worker whose disk is full only for a moment now restarts.

It was found by a developer, while mending finding 74.
