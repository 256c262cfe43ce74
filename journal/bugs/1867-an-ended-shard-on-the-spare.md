# 1867: The worker that held an ended shard counted as the spare

**Found by** an independent test of the core, on real processes.

**How it showed.** After a takeover, a rule went from two shards to one. Two operators were down, the worker with the ended shard was lost, and the rule went back to two. Rounds stopped beside an idle worker.

**Cause.** The spare was the last worker without load, and an ended shard is no load. A spare cannot mirror its own shard, so nobody did.

**Mend.** A worker to which no shard can return is the spare first. An ended shard leaves a spare for a sibling that would have room for it. Where there are several spares, another of them mirrors it meanwhile.
A finished rule's shards cannot return, so they move only from a lost or draining worker.

**The same mistake elsewhere.** This was the fourth hole in the spares, so placement got a test of random histories. It showed this one and two more, which are mended too:

- A spare that was used up came back only if some worker had a single shard. Now any worker is freed whose shards all fit its siblings.
- An ended shard stayed on a worker that other rules had filled, beside an idle one. The check of room would then decline to bring it back, as in [1375](1375-a-change-of-shards.md).

**Cost.** More shards move. A control node adds up the demands at each heartbeat while an ended shard of a running rule shares a worker.

**Tests.** `placement::histories` (control) runs 3,000 histories, and failed in those three ways before the mend. It covers where shards lie and who is a spare, but not the takeover itself, which has the lab's `spares`.
`an_empty_worker_is_the_spare_before_one_that_has_an_ended_shard` is the original layout.
