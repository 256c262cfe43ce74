# `drain` said "can be stopped" of the only worker that had a shard (finding 255)

**How it showed.** An independent tester gave a control node a new disk, paused a worker, and drained it. The command succeeded at once. With that worker stopped and two other operators down, no bid was saved.

**Cause.** `drain` counted the shards that have a home. Until it hears from its workers, a control node on a new disk knows of none.

**Mend.** The status has each deployment's number of shards, and `drain` ends only once siblings serve that many.
The tester's own case had stopped failing with [the mend of 218](518-a-backup-that-looks-current.md), since the sibling tells where the shards are. It still failed if no worker called.

**Test.** `a_worker_is_not_called_drained_by_a_control_node_that_has_yet_to_hear_of_its_shard` in `cli`, which failed before.

**Cost.** The format changes.
