# 1995: A spare did not take over during a stalled clearing (open)

**Found by** `a_move_to_a_spare_does_not_wait_for_a_clearing_and_the_old_worker_becomes_the_spare` (lab), which passed at 4ffe164b. The code that places shards has not changed since, but the client's has, and so have the simulator's draws.

**How it shows.** Three operators lose their workers of one shard just after a close. A fourth loses its worker of the other shard. Nine seconds later that shard has not moved to its spare, where six are promised.

**Cause.** Not known. No mend has been tried.

**Test.** That test is now expected to fail, with its seed, timing and limits as they were. `under_another_seed_the_spare_takes_over_during_a_clearing` runs the same script to its end. No second reader has checked this.
