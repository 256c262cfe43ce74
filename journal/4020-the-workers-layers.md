# 4020. The worker's layers

## The problem

At aa7379d8, 59 of the worker's 73 files imported each other in one circle. Every task held the `ShardServer`, and through it the `Worker` and each window's `Mailbox`.
So the intake could reach the triples, the clearing could reach the grants, and a reader could not tell what any file depended on.
The folders hid it: `intake/` and `clearing/` were mostly `impl ShardServer` blocks, and a method needs no import.

## Options

| option | |
| --- | --- |
| A crate for each role, as for the records | The compiler would keep the layers. But both roles need the process, the accounts and the lifecycle, so it takes four crates, with all that they share made public |
| A trait for each role, with what it needs of the server | The state stays in one struct, and only the name is hidden |
| Keep the clearing's tokens, and alias the old names | It keeps the circuits' hash, and the names would lie |
| **Structs that own their state, and a test of the imports** | Chosen |

`Process` has what every task may use, and `LocalShard` what both roles of a shard may. `IntakeRole` and `ClearingRole` each keep their own map of live windows.
The `Mailbox` has only what passes between them: the sheets and the lifecycle. The price is three maps where there was one, and one function opens and removes all three.

Three uses ran upwards, and are now handed in. A role finds its like in the worker's other shards through `Neighbours`, for leases and for streams of bids.
The door is given a `Clerk` for the requests that it reads. The siblings' links are given a function for what comes back on them.

| | before | after |
| --- | --- | --- |
| files, without those of tests | 73 | 91 |
| files in a circle | 59 | 0 |
| files of intake and clearing that name `ShardServer`, `Worker` or `WindowTask` | 18 | 0 |
| the longest file of the circle that had several jobs | `shard/mod.rs`, 671 lines | three files, and a table of the layers |
| lines | 16,537 | about 700 more, for imports, constructors and the test |

The code did not shrink. Nothing here was duplicated.

`src/layers.rs` reads the imports, and counts a folder as one module towards its siblings. It found a circle that a count by files had missed:
`shuffle/` and `output_keys/` each held a file above the clearing's role and one below. It cannot see a method that an upper file adds to a lower type.

## Showing that nothing changed

We expected to keep the circuits' hash and all 200 fingerprints. Both guesses were wrong.

**The hash** covers the tokens of `shard/clearing`, so any rename there changes it. Format 13 is not released, and a migration moves every rule to the new circuits.
After a release, such a change would have to keep the old code beside the new.

**The fingerprints.** With the old hash written into the new build, only 4 of 45 were the same. A fingerprint covers the order in which destructors wake tasks and close links,
and that order follows who holds the last reference. One other order shifts every later draw of the simulator.

So we compared the debug logs of seeds 7100000 to 7100039, whose times are in microseconds, for the first and largest commit (f565b401):

| | seeds |
| --- | --- |
| the same in every line | 22 |
| first differ within 4 ms of a kill or of a shard's release, in when a link is seen to end | 13 |
| first differ as a window retires | 2 |
| first differ 45 to 110 ms after a fault, not traced | 3 |

All 40 passed on both builds. That is good evidence and no proof. A simulator that sorted the wake-ups and closes of one step would make fingerprints a proof for such changes too.
