# Coming back, and moving a shard

## Telling an old disk from a current one
A restarted control node votes only above an entry with a fresh nonce of its own. After a power cut nobody can order that entry,
so after a grace period it trusts its disk. Everything that can refute the disk first is worth having, and there are three things:

- Each pulse carries the last vote heard from its recipient, to be compared with the engine's journal.
- A finalization fetched while catching up may have our signature on a view that the journal has never seen.
- The log may hold a life of ours that the disk never announced.

Catching up destroys the evidence: once the blocks are fetched, the disk looks current, and one more restart would earn it grace.
So the finding is a durable mark, cleared only when the fence itself is on the disk. The test restarts such a node twice.

With real processes, killing all fourteen and clearing the next round took 6 and 9 s in two drills, on a busy machine.

## Shards must not all move at once
A shard that moves starts on an empty disk, and rebuilds from five peers that are not rebuilding. The plain rule, "a silent
worker's shards go to its sibling", is therefore dangerous: three operators who do it together wedge the shard, though every old
disk is intact. A power cut after which workers come up unevenly would do it, and so would all operators adding a worker on the
same morning.

Ordering moves through the log would be exact, but would make one operator's layout everybody's business. Instead peers say in
each pulse which shards they serve, a shard moves only while five others serve it, and a planned move is announced a second ahead
and withdrawn for a random time if the way is not clear. This depends on timing, so it guards progress only. Safety rests on the
rebuilding mark. It was not enough by itself: the simulator found a run in which a move made a third empty disk all the same.

## Heads need no consensus
A window's head follows from its shards' certificates and the head before, so only one can be signed. Publishing is one hop among
the control nodes and one flush, not a second trip through the log: mostly 2 to 7 ms and at worst 16, from certificate to
publication at the workers, over 16 small rounds with and without faults on a busy machine.

## Counting the hour for old seeds
Seeds that no window needs are kept an hour for bidders. Erasing late weakens secrecy a little. Erasing early loses private results for good.

| the hour is counted | what was wrong |
| --- | --- |
| in memory | a node that restarted every hour never erased anything |
| from a time on the disk | **a power cut of an hour erased the seeds as soon as it ended**, before any bidder could fetch its keys. An independent check found that |
| as time run beside a quorum of control nodes | the same loss if only workers were down, for it is they who hand out keys. The next check found that |
| as time in which a quorum has workers, saved each minute (kept) | a node that was away erases late, by as long as it was away |

A third check showed what is left: a worker that is up need not be one that bidders can reach. Matching its address against the listed gateways
would fail behind a load balancer, and waiting for every worker would let three dead machines stop all erasure. So that stays [a limit](../docs/limits.md).

We also thought of having every node follow as soon as t + 1 peers have erased. Then two cheaters and one wrong clock could erase for everybody.
