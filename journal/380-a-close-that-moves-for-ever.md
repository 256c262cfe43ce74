# With a slow log a close moves for ever (finding 80)

This is open. A proposed close allows 1 to 5 s for the log. If the log takes longer than that and a least time, each move lands in the past, no bid is taken, and so no overtime passes.
With 17 s for each move, one outage of 4 s gave 206 moves and no seal in an hour.

The test `a_shard_closes_although_the_log_takes_longer_than_a_least_time` shows it, and is expected to fail.
