# A lab where everyone is apart

## The problem
The wait that matters is now taken with operators and bidders 60 ms apart, at 1 Gbit/s, with two operators faulty. The lab could not
take it. `--rtt-ms` delayed only what operators sent each other, so a result reached its bidder at no cost and a bid sent at the last
moment was always in time. The cap was one queue for the whole process, so a vote or a receipt waited behind whatever bulk other links had booked.
And no fault made a leader stall just when the seals came.

## The cap
We considered three ways to share a rate among links, and built only the last.

| way | what speaks against it |
| --- | --- |
| one queue, as before | A frame of 1 MB on each of six links holds up a receipt for 48 ms. TCP flows do not do that to each other |
| links take turns, 16 kB at a time | A turn is 0.13 ms, and timers are good to 1 ms. Whatever a late timer misses is either lost bandwidth or an unfair burst |
| a fluid model, worked out afterwards | It needs a hundred lines of its own |

In the fluid model each busy link has an equal part of the rate. A frame's departure is a function of what was sent and when, so it
does not matter how late anyone asks. A frame costs one timer unless the wire is crowded.

Each end delays what it sends, so the bidders' 4,480 links need no reader of their own. A new connection waits two round trips.
There is still no slow start and no loss, which is why the main figures are also taken on separate machines.

## The stall
`kill:leader@0` asks who leads and then strikes. That will not do for a stall. Asking and signalling race with the seals, and without
`--window` the motion to close uses up the very view that was asked about. So every control node is armed beforehand, and the first
that is about to propose seals claims the fault by creating a file. On separate machines there is no common file, so there the one
stalls whose view the idle log had been waiting in. Either way it logs the deed, and the benchmark refuses a run without that line.

With a stalled leader and one operator dead, the first worker had its agreed set 367 ms after the close, against 207 ms in a healthy run.
Those are one run each, of different sizes, on a crowded machine. The design had guessed 170 ms more.

Silence may not be the worst that a leader can do. The older `mute-leader` sends its vote and withholds only the block, and at d88db87 the
agreement then took 544 ms, in one run. So the benchmark times that too, as `60ms-mute`.

## What counts as a run
A system can shorten the wait by turning late bids away. So a run is refused unless every bid that was due 250 ms before the close is
saved. With a second's delay no such bid can even arrive, so there the margin is 1,250 ms. A refused run stays in the results file with its reason.

`exchanges` is certified with each shard's results, as `and_gates` is. A counter in the workers' metrics would have changed no format, but
a run against a cluster on other machines cannot read those.

## What is not like for like
Older commits are timed with their own lab, which delays no bidder and has the single queue. That saves them at least the last hop, 30 ms.
The benchmark marks those runs.
