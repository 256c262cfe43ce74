# Two clocks

## The problem
With two operators dead, an independent attack set a third one's clock an hour fast for half a second, and all rounds stopped. It found one cause, a
token bucket that remembers when it will be full again, and knew that there were others. Nearly every interval in the runtime was a difference of two
wall-clock readings. Three places already guarded against a clock that is set back, each in its own way. The simulator never skewed a clock by over 4 s.

## What we chose
We could have guarded each interval, or switched to the monotonic `stopwatch` that a few places used. Both leave the next interval to be written wrongly.
So the short name now gives the safe thing: `Host::now` returns an `Instant`, which is monotonic and does not mix with a `Time`. The wall clock is
`Host::wall_clock`, for closes, versions of bids, and what people read. The compiler then listed every place where the two met. The three guards and
`stopwatch` are gone.

The types cannot stop somebody from subtracting two wall-clock readings, since a schedule needs that. The harness does it on purpose, to compare times across machines.

## The whole cause
`lab/tests/clocks.rs` makes one operator's and all bidders' clocks jump by an hour, either way, at three moments of a round, with two operators dead.
To find which intervals had mattered, we made `now` follow the wall clock again for the callers in one file at a time, and ran it.

| on the wall clock | result |
| --- | --- |
| everything | fails both ways |
| the allowance of a peer (`worker::shard::peers`) | fails both ways. An hour of debt, in which the worker reads nothing from its counterparts |
| the allowance of a party (`worker::gateway::account`) | fails both ways. The same, towards bidders |
| the heartbeats of the rush (`intake::outage`) | fails if the clock jumps forward as the rush begins |
| the worker's feed, either pool, `joint`'s resending, the library's clock, three files of the control node, the client | passes |
| the log | did not end within 100 s. The experiment gave its alarms one clock and its sleep the other, so this shows nothing |

One cause is no interval. By a reading of the old code, a clock that jumps past the close makes its operator seal for good, and with two dead no further bid
is then saved. It now only suspends until its peers' clocks agree ([177](177-a-close-that-is-true.md)).

## In the simulator
From seed 3,000,000 on, a fault makes clocks jump by 1 to 48 hours, forward or back. Seeds 3,000,000 to 3,000,299 passed, and 139 of them had such jumps, 657 in all.
It strikes one operator at a time, since two honest clocks that are far ahead can help cheaters to put off a close.
