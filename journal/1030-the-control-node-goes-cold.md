# Old blocks and heads go to the cold store

## The problem
Snapshots ([journal 905](905-checkpoints.md)) had made a restart and `admin` cheap at any age. A cluster that we then [aged](1031-fifty-thousand-rounds.md) to 20,000 rounds showed what was left.
A control node's disk had grown from 0.7 MB to 78 MB, its snapshot from 10 kB to 668 kB, and a new control disk took 32 s to be ready, where it had taken 0.3 s.

## What moves
| unit | why not, or why |
| --- | --- |
| the disk's volumes of a megabyte | Each disk cuts them elsewhere. A new or an old disk would have to splice its own onto the store's, and a replaced process that runs on could overwrite a volume with one that ends elsewhere |
| fixed ranges of views | Operators group blocks into lots differently, so a peer's lot may reach across the end of a range |
| the blocks between two checkpoints | Every writer has the same cut, and it ends a consensus epoch, which the code for gaps already needed. We took this, and call it a stretch |

Only the last was built. Heads already had volumes of 64 windows, so both use one `ColdSeries`. A reader finds a view's stretch by bisecting the stretches' notes, and tries the next one first. No index grows in memory.

The price is that a checkpoint now ends a volume. An operator without a store has a journal for every 32 rounds.

`verify/models/tests/checkpoints.rs` had searched just this design: stretches that end in checkpoints, of which the old one may move to a store that may be emptied. So no new model was written.

## What a store loses
Workers fetch a lost window onto their disk, and move it again. For the log that would allow islands of volumes below the pruned part, each with its own marks and crashes. So blocks go from the peers straight to the store,
and the disk has one number, its floor. One task fills gaps, moves and mends, so no block is on its way into a gap that the store has just made needless.
The price is that a store which hangs slows the filling of a gap. That delays `ready`, and no round.

A loss is noted in the store, or a restart would hide it until the next pass of the scrub. A node whose snapshot is damaged replays out of the store, and checks every certificate. If the store is down at the same time, it exits and says so.

## Scrubbing
A worker checked a window at random every five minutes. At 50,000 windows, that would leave a third unread after half a year. Every node now reads its part in turn, once in `scrub_days`, and keeps its place in the store.

## The snapshot
It kept every motion's id, so that none takes effect twice. A listing cannot anyway, once its round is agreed. Its id is still needed to tell a late administrator that it was enacted, so it stays for 100 rounds,
as long as an approval stands. Other motions' ids stay for good: they come with what administrators decide, and not with the rounds.

## Audits
`--from-round` starts from the latest snapshot if that is early enough, and otherwise reads the whole log and only the later records. Keeping old snapshots in the store would let any audit skip the log.
We left that out, since a snapshot with 500,000 parties is far larger than the 32 rounds of log that it would save.

## Floods
Checkpoints' entry and messages are the eleventh kind of `lab::cheaters::overload`. With one shard and 1 ms a hop, the simulated wait under it was 102 ms, and under the other kinds 55 to 336 ms.
That run is too short to have a snapshot, so its `WantPiece` gets no answer.
