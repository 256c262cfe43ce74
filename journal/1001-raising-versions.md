# Raising versions while rounds run

## The problem
A move to other circuits took a motion for each deployment, and applied to every window that was not stored. That throws away the triples of the open rounds, and starts a
running computation again. Nothing told an operator what its peers ran. And a node took an entry that it could not decode for a cheater's junk.

## Decisions
`verify/models/tests/upgrades.rs` came first. It has five honest operators and two liars, runs in a second, and finds a broken promise without any one of its five safeguards.

- **Releases go into the log, and not into heartbeats.** The ledger must decide by them, and `status` can then show the release of a peer that is down.
- **A raise takes all seven.** Of five, two may lie, and three cannot compute. Five administrators can still raise by a motion.
- **A round keeps the circuits that it opened with.** `MoveCircuits` still moves all rounds, for a window that cannot be computed.
- **A return takes a motion.** The first idea was to follow "the newest that all seven have" in both directions. Then one liar could bring back old circuits at will. And an
  operator that went back would be missing from the open rounds, a third fault beside two liars. So the motion comes first, and the binaries afterwards.
- **The ledger remembers the circuits that it left.** At a return all seven still run the new release, so the next entry would have raised them again.
- **The protocol never falls**, since the ledger may by then hold what the old release cannot. Its number is a snapshot's first field, so an old node can say why it stops.

A disaster's refounding raised only the latest serial. With circuits by round, that would have left a kept round on its old masks, so it now moves all rounds.

## On real processes
`verify/upgrades/rolling.py`: `budget`, 48 auctions and about 1,000 bids a round, a close every 6 s, on loopback. The builds are debug builds that log every mask, and the
machine was busy, so the waits show only that no round waited for an operator. Each change of build is two kills.

| the new build differs | liars | rounds | changes of build | close to result, median round | worst round | masks on two values |
| --- | --- | --- | --- | --- | --- | --- |
| outside the circuits | 0 | 20 | 14 | 86 ms | 130 ms | 0 of 7,266 |
| outside the circuits | 2 | 20 | 14 | 92 ms | 134 ms | 0 of 7,266 |
| in a circuit | 0 | 27 | 14 | 79 ms | 243 ms | 0 of 9,830 |
| in a circuit | 2 | 27 | 14 | 92 ms | 249 ms | 0 of 9,830 |
| in the protocol's number | 0 | 12 | 7 | 110 ms | 262 ms | 0 of 4,356 |
| in the protocol's number | 2 | 12 | 7 | 112 ms | 210 ms | 0 of 4,356 |

Every bid was saved, every result was the interpreter's, no close moved, and only the liars were named. With the hash ignored, the two circuits put 2 of 321 masks on
two values. Without liars the kills fall at a close. With them they fall just after the results, since a third fault at a close holds up any cluster.

The first two runs of the protocol failed at their end, rightly: the player was the old build, and refused to read the log beyond the raise.
