# An independent check of upgrades

## The problem
Only their author had tried upgrades with no stop (P117 to P120), and shards, groups, rosters and the engine changed afterwards.
This check is of fd2c9f07. It stopped at the first mask on two values, and changed no product code.

## Finding: `tuned` picks the gates, and is not hashed
`deployment::tuned` (`src/lib.rs`) gives the engine its network and, through `release::version_of`, its version. Both pick gates. Neither is among the modules of
`build/main.rs`, and the transcripts go round both: they call `Engine::of_version` and `for_network` themselves. Format 11 hashed the whole crate.

A build whose `tuned` passes `round_trip_micros / 100` has the stock hash, 55deb88e8f365ff1. With operator 6 alone on it, **124 of 7,632 masks went on two values**.
Every result was right, nobody was named, and no close moved. Such an edit changes no byte's format and no result, so CONTRIBUTING.md asks for no new protocol either,
and its check of `--version` passes. The count is from the log of masks. The links were not captured, but journal 1000 says that the first wrong layer leaves.

Today's builds agree with one another. It takes a later release that edits these functions. The smallest mend, not tried: move both to a module of their own, and list it in `MODULES`.

## Finding: a newcomer inherits the leaver's release
Nothing takes a replaced operator's entry out of `Releases::logged`. Operators 0 to 5 logged protocol 13, `admin replace 4` passed, and the leaver's nodes exited.
Operator 6 then upgraded. The ledger raised the protocol for good, though the newcomer had never started, and `status` showed the leaver's release for it.
So a leaver's word raises a version that an honest operator has not logged, against P118. A newcomer on the old release would have to upgrade first. Nothing was lost.
The smallest mend, not tried: drop the entry when the newcomer's key takes the place. Dropping it at the motion would let the leaver log it again.

## The rest of the reading
Hashed: routing by group, the plan of shards, which bids stand, the table, streams and batches, `for_shard`, and the engine's groups.
The exempt `pool` only asks for amounts, and nothing else in the engine imports from `forecast` or `rehearsal`.

Not hashed, though they decide which value a mask covers: `protocol::shuffle` (`Fragment::split`), `ListedPostings::rows`, `Deployment::{overdrawn, routing, stock_cursor,
pad_owners}`, the worker's `clearing/shuffle` (`left_out`, `add_overdrawn`) and `ShardServer::listing`. They count as the protocol, so only a developer's raising its version guards them.
The comment on `EXEMPT`, that those modules never decide which things are used, is untrue of `clearing/shuffle`.

## Runs
Debug builds from `verify/upgrades/rolling.py`, on loopback on a busy machine. Seven operators with two workers each, three shards at first, 48 auctions and about 1,000 bids a round,
a close every 5 s, compiled for 60 ms and 1,000 Mbit/s. A roll changes one process at a time, and kills one again. Crashes fall as soon as a mask is used.
In every run the agreed rows were just those that were sent, and the results were the interpreter's.

| run | rule | cheaters | processes killed | bids saved | masks on two values | named | close to result: median, worst round |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `fleet` (groups) | two `lie` | 92 | all 25,856 | 0 of 40,486 | the cheaters | 359 ms, 6.1 s |
| 2 | `budget` (state) | `lie`, `two-faced` | 93 | all 21,926 | 0 of 24,003 | the cheaters | 9.0 s, 26.5 s |
| 3 | `fleet` | none | 3 | all 5,478 | 0 of 8,699 | nobody | 123 ms, 141 ms |
| 4 | `fleet` | none | 3 | all 5,055 | **124 of 7,632** | nobody | 91 ms, 150 ms |
| 5 | `lane` | none | 27 | all 9,158 | 0 of 5,069 | nobody | 113 ms, 489 ms |

1. Roll to `circuit`, with five shards from the very round of the switch, and crash all seven. Return by motion, with two shards from that round, crash three, and roll back.
2. The wrong order. All seven crash into `circuit`, and three go back with no motion. Five `admin circuits` follow, three of them just after three operators crash.
   Four shards, and all go back before the switch has ended. The log did not return by itself to the circuits that it had left.
3. Operator 6 on a build whose `tuned` halves the bandwidth. It has the stock hash too, but no mask clashed.
4. The same with a hundredth of the round trip: the first finding.
5. The second finding.

Runs 1 and 2 had more than two faults at once, and their closes moved by 4.6 s and 23.8 s. So they say nothing of P117's late rounds.

## Not run
`rolling.py`'s own trials, a roll to `outside` (it builds, and has the stock hash), and an old node after a raise (P119).

## The mends
`tuned` and `version_of` are now the module `tuning`, which is hashed. So are both modules named `shuffle`. The ledger's functions in the list above still count as the protocol.
A leaver's release is dropped when the newcomer's key takes its place (`a_leavers_release_raises_no_protocol`).
