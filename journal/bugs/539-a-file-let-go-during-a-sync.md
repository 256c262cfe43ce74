# A file that was let go during a hung sync could not be opened again (finding 239)

**How it showed.** It was a lead, which a developer showed on real files. A file was dropped while its sync waited, and the next attempt to open it failed after 5 s with "it is open already".
A worker that releases a shard drops its journals, and opens them again to hand them over. So does one that was displaced. By a reading, that error stops the worker, with all its other shards. That was not run in a cluster, and the simulator's disk cannot show it, since its calls can be cancelled.

**Cause.** A call to a real disk cannot be cancelled. It keeps the file and its lock until it returns, and whoever opens the file took it for a second writer.

**Mend.** A process notes which files it has locked, and whether anybody still wants each (`host::real::disk`). It waits without a limit for one that only such calls hold. A file that is really open, here or in another process, is refused as before.

**Test.** `a_file_that_was_let_go_during_a_hung_sync_can_be_opened_once_that_ends`, in `host`, fails without the mend.

**Cost.** The wait takes one of the disk's threads.
