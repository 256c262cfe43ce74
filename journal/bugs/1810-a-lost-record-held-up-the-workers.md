# 1810: A lost record kept workers from getting ready, and their disks from being relieved

**Found by** an independent test of the mends, which saw `status` call the rounds stopped while they ran. The rest was found by reading.

**Cause.** A worker waited for every record. So it never counted as serving, its cold store's horizon never passed that window, and it made no later voucher if that window had none.

**Mend.** Nothing waits for a record that the worker has [given up](1721-a-lost-record-stops-postings.md). The cold store notes it among its losses, so it is written there if it turns up.

**Cost.** A worker can be ready although an operator that is away has a record which it lacks.

**Test.** `workers_get_ready_and_fill_their_cold_stores_beyond_a_lost_record` (cli).
