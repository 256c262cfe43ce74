# A worker that nobody could reach could not be drained (finding 212)

**How it showed.** An independent tester of [the mend of 184](484-a-worker-that-nobody-reaches.md) closed a worker's port, and drained it. Nothing moved, though six other operators served its shard.

**Cause.** Since that mend, such a worker said that it did not serve. Its control node took that to mean that it had not caught up, and a shard does not move from there.

**Mend.** A worker reports apart the shards that it has caught up with, but in which too few answer. Placement goes by both kinds. Peers and `status` count only those that are served.

**Test.** `a_worker_that_no_counterpart_answers_can_be_drained` in `control`.

**Cost.** The report has one more field.
