# A worker that could not serve its shard could not be drained (finding 291)

**How it showed.** An independent tester added a worker whose port was closed to callers. It was given a shard, and never caught up. `drain` did not end, though six other operators served that shard.
A test then showed the same of a worker whose disk hangs.

**Cause.** No shard moved off a live worker before that worker had caught up with it, since after two moves in a row no disk has all of it. Nothing ended the wait.
[The mend of 212](512-no-drain-when-unreachable.md) covered only a worker that had caught up before.

**Mend.** A drain does not wait for that. Moves that only even out the load still do.

It risks no more than killing the worker did, which always freed the shard. The shard still moves only after notice, and while five other operators serve it. No disk gives up what it has, the new owner can
inherit along a chain of disks, and `drain` says that a worker can be stopped only once its siblings serve every shard.

**Cost.** To drain a worker that is in the middle of catching up makes the next one start again.

**Test.** `a_worker_whose_disk_hangs_can_be_drained` and `so_can_a_new_owner_that_nobody_reaches` (lab). After the drain each wipes the drained worker and stops two other operators, so that the remaining rounds
of a rule with state need the sibling. One assertion of a unit test in `placement` stated the old rule, and now states the new one. The tester's script now passes.
