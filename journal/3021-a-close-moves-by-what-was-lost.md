# A close moves by what was lost

## The problem

A shard was owed an unbroken 15 s, so any move gave all of them again. A worker's restart of 1.3 s with two operators down gave results after 19 s, and a restart of all seven after 22 to 26 s.
With two down and a third's flushes taking 4 s, the close moved ten times and results took 615 s, although every bid was saved within 8 s. The cap of 45 s counted only time in touch.

## How much to give

| option | verdict |
| --- | --- |
| A shorter rush | Outages before it would go unseen |
| A fixed few seconds after any outage | A bidder whose whole rush was lost would get a fifth of it |
| Only what was lost | An outage from 1 s before the close until a minute after would leave 1 s for 100,000 bidders to dial again |
| **What was lost, and at least a tail** of 3 s and half the outage's time beyond the close | Chosen. Bidders' pauses double, so they are back within a part of the outage's length |

A worker that restarts does not know when it went down. The commit that probed the disk each second now holds how much of the rush is left. An old disk only makes that more generous.
A worker with an empty disk goes by the third least figure of its peers. One of those is honest, and every honest figure is at least the truth, so cheaters cannot shorten a move.
If reports are still over 5 s apart, all fall back on the whole least time. That fallback existed for the log's allowance, and so the rule against wearing out a witness is unchanged.

We first had a worker overwrite its own figure with the peers'. Each then counts the last 0.2 s again, and the loss would wear away as the figure goes round. So only own figures are counted down.

No model was written. Moves and seals are ordered as before, and that is what the models cover. `time_owed` in `intake` runs the real machine through 19 outages, with stops, restarts and two cheaters.

## Slow disks

No number of moves helps a bidder who asks for a range in the last 4 s, if a grant takes 4 s. And a sheet needs no disk before the close. So a commit that waits is no inability any more.
It only makes the close wait for heartbeats that show whether a grant was waiting too. A grant that waits for 2 s is still an outage.

Overtime now runs by the clock whenever five workers are heard and the shard is open. Once one move has come in time, so does the wait for the next.
A hard bound from the scheduled close would have left a power cut of a minute without any move. The price: while one honest worker is down, two cheaters can use up the 45 s without granting anything. They could stop that shard anyway.

A proposal allowed a slow log 1, 2, 4 s and so on more, with a wasted move for each step. It now allows the last wait, up to 4 s at first and then twice the last.

## The last moments, and clocks in dispute

A false suspicion at the close now costs one heartbeat. So heartbeats come at every tick in the last 0.7 s, and a silence of 250 ms is enough to wait, where it took 700 ms ([1469](bugs/1469-outages-that-move-no-close.md)).

Two fast clocks beside two cheaters look just like four right ones beside a slow one and two cheaters. A worker whose clock three peers bear out and three belie now proposes 30 s at most ([1470](bugs/1470-two-fast-clocks.md)).
If it is right, the moves go on. If not, the three right ones refute the next.

## Figures

From the scheduled close to the last result in the simulator, at 60 ms, in `failover` of the client's tests. Both columns have the quicker rejoining of the same release.

| fault | before | now | target |
| --- | --- | --- | --- |
| two down, and a third's worker lost, with a spare | 17 to 21 s if the close moved | 7.1 s at most | 8 s |
| all seven restart in the rush | the same | 8.0 s at most | 12 s |
| two down, and a third's flushes take 4 s | ten moves, of 150 s in all | 36 s | 60 s |

Under two other schedules the first took 10.0 and 10.6 s. The break then lasts just 2 s, so not all five see it, and the witnesses wait 3 s for the denials of the dead.
