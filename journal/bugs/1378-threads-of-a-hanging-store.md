# 1378: Each call to a hanging store kept a thread

**Found by** an independent test of the storage.

**How it showed.** A worker with 128 shards had over 500 threads after four minutes.

**Cause.** A call that times out cannot end the system call that its thread is in.

**Mend.** A process has at most 32 calls to a folder under way, and a call keeps its place until its thread is free.

**Test.** `calls_that_hang_keep_only_so_many_threads` (cold-store). Without the bound it counts 255.
