# 1995: A spare did not take over during a stalled clearing

**Found by** `a_move_to_a_spare_does_not_wait_for_a_clearing_and_the_old_worker_becomes_the_spare` (lab), once changes to the client had shifted the simulator's draws.

**How it showed.** Three operators lost their workers of one shard just after a close. A fourth lost its worker of the other shard. Nine seconds later that shard had not moved to its spare, where six are promised.

**Cause.** The control node took the end of a worker's link for a sign of life, like any report. That end can come seconds after the process has died, and the six seconds then began again.
The clearing and the mirrors, which we suspected first, had no part in it.

**Mend.** The end of a link shows life for at most one heartbeat after the last report. So a worker whose link ends at once has as long to restart as before.

**Test.** That test is a plain one again, with its seed, timing and limits as they were. Its script also passed under the seeds 1 to 41.
`a_link_that_ends_long_after_the_last_report_is_no_new_sign_of_life` (control) depends on no draw.
