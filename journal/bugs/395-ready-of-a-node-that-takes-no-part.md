# `/ready` was true of nodes that took no part

**How it showed.** An independent check made a worker's flushes hang for 70 s. It gave no receipt, yet it was `ready` and `serving 1 of 1`, and no alert fired. A control
node whose disk hung served its last status for good. One that heard no peer was `ready` too.

**Cause.** Readiness said only that a node had once caught up.

**Mend.** The host knows how long its oldest flush has been under way. After 10 s a worker is not ready, and reports no shard as served, so its peers also move none on
the strength of it. A control node's status names a `hindrance`: a disk that hangs, or no quorum heard. The first is written by a task of its own, since the node itself
may be the one that waits. `/ready`, `bulkhead_ready` and the exit code of `status` count it. The timer decides only what is reported.

A disk is seen to hang only once something is waiting for it.

**Tests.** `a_node_whose_disk_hangs_is_not_ready` and `a_node_is_ready_only_while_it_hears_a_quorum` in `control`, and
`a_worker_whose_disk_hangs_does_not_say_that_it_serves` in `worker`.

**Cost.** The status has one more field.
