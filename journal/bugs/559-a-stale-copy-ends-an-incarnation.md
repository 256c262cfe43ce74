# A stale copy of the homes ended the true holder's incarnation (finding 259)

**How it showed.** An independent tester of [the mend of 218](518-a-backup-that-looks-current.md) gave a control node a new disk, and had a displaced worker call it 2 s before its sibling did. That worker was given the shard, and died again.
With two other operators down, the sibling could not take the shard up again, though it had served it all along. No bid was saved in 40 s, and none was seen to be lost. That mend brought the bug in.

**Cause.** The first caller's copy gave the shard a home, so the wait for all workers, which only homeless shards had, was skipped. The later stamp won the home back, but the log had a new incarnation by then.

**Mend.** A control node whose disk is empty, is known to be old, or has missed a home that a worker shows it, tells no worker to start on an old shard until all have called or `worker_lost_ms` has passed.
Homes are still learnt and announced at once, so a worker that serves a shard goes on with it.

**What it does not cover.** The doubt is not on the disk. A control node that restarts during the wait believes what it has learnt so far, as it believes a backup that nothing shows to be old.
To wait after every start would close that, and would hold up an operator's restarted workers after any power cut while one sibling is away. A true holder that is silent for longer than `worker_lost_ms` is lost, as at any other time.

The restart is mended as [finding 281](581-a-restart-ended-the-wait-for-the-workers.md).

**Cost.** If such a control node misses one of its workers, it and the others that have shards are not ready for `worker_lost_ms`, and one that has restarted serves nothing for that long.

**Tests.** In `control`: `a_control_node_on_a_new_disk_hears_all_workers_before_it_gives_out_a_shard` and `one_on_a_disk_that_it_knows_to_be_old_hears_them_all_too`, which both failed before. In the tester's case the bid is now saved.
