# A replaced control node overfilled a worker whose sibling was down (finding 210)

**How it showed.** An independent tester of [the mend of 195](495-a-forgotten-layout.md) gave a control node a new disk while one of its two full workers was down. The live one was given both deployments: 2,857 MiB by the node's own reckoning, of 2,048.

**Cause.** If no live worker had room, the shard was placed without regard to room.

**Mend.** It then goes to a worker that is away and has room, which is where it was.

**Test.** `a_forgotten_shard_waits_for_a_lost_worker_if_no_live_one_has_room` in `control`.

**Cost.** That operator does not serve the shard until the worker is back. Shards that nobody claims are placed one by one, so a layout that fits could still be missed: see [finding 228](528-placed-without-room.md).
