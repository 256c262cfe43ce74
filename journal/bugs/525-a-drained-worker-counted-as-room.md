# A drained or lost worker counted as room (finding 225)

**How it showed.** An independent tester of the mends for room suspected it, and a developer showed it in the simulator. An operator had two workers of 100 GiB, and one was drained or dead. It approved two shards of 80 GiB,
which only the other worker could get.

**Cause.** The check divided a deployment's shards among the workers in the operator's file, and placement among those that can take one.

**Mend.** The check counts the workers that are neither draining nor lost. One that was added since the control node started now counts too.

**Cost.** While a worker is lost, its operator refuses a capacity that needs it. The other operators can still enact that, as in [finding 164](464-outvoted-on-room.md).

**Test.** `a_worker_that_is_drained_or_lost_is_no_room` in `control`, which failed before.

**After a restart.** A control node that restarted forgot which workers were lost, and counted them again for `worker_lost_ms`. After a restart it now counts a worker only once that has called.
`a_lost_worker_is_no_room_after_its_control_node_has_restarted` fails without that. A worker that has been silent for less than `worker_lost_ms` still counts, as does one that dies just after the approval.
