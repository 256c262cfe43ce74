# With a slow log a close moved for ever (finding 80)

## How it showed
Nobody cheated. With 17 s for each entry of the log, one outage of 4 s gave 206 moves and no seal in an hour.

## The cause
A proposed close allowed 1 to 5 s for the log. If the log took longer than that and a least time, each move landed in the past. No bid was taken, so no overtime passed, and the next move was the same.

## The mend
A worker times its own wait for each move. If that was half a least time longer than it had allowed, it doubles what it adds for the log, from 1 s on. Moves then leave at least half a rush, and overtime ends them.

- The addition follows real waits, and not the count of moves, which cheaters can raise at will by wasting moves. One long outage of the log doubles it only once.
- A worker that restarts forgets it, and proposals must lie within 5 s. So whoever finds the reports at odds drops its addition, and all begin again together.
- A worker that goes by its peers' clocks adds nothing, since [354](354-clocks-held-back.md) tells that from its proposal.

To count wasted moves as overtime would have ended the loop too, but with no time for bidders.

## The tests
The intake's `slow_log` tests. `a_shard_closes_although_the_log_takes_longer_than_a_least_time` fails without the mend.

## What it cost
After the log has been slow for a shard, a further move of that shard can put its close off by up to twice that wait more.
