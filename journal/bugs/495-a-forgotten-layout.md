# A replaced control node took a shard from the worker that served it (finding 195)

**How it showed.** An independent tester of the mends for disks drained a worker and stopped it for good. Later that operator's control node got a new disk. It put a shard on the dead worker, and told the live one to release it.
Two other operators then went down, so the shard could not move back, and five sound operators cleared nothing. In another run it put two deployments on a worker that had room for one.

**Cause.** Which worker has which shard is only in the vault. Without it, shards were placed by the configuration alone, on any worker that had not yet been missed. That is a move with none of a move's checks.

**Mend.** A shard that is not new goes to the worker that says it serves it, and no worker is told to release it meanwhile. If none does, it is placed once all workers have reported or `worker_lost_ms` has passed,
by preference on one that is alive and has room. The control node is not ready until then.

**Test.** `a_control_node_on_a_new_disk_leaves_each_shard_with_the_worker_that_serves_it` in `control`.

**Cost.** If an operator has several workers, and the one that had a shard has restarted too while another is gone, that shard waits for `worker_lost_ms`. A new disk still forgets `bulkhead drain`, so a drained worker that runs on can get shards
again, by an ordinary move.
