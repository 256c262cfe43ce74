# Two kinds of shard number

**The problem.** Before the shuffle, an auction's shard also took its bids, so `Program::shard_of(auction)` named the place for reservations, appeals and party seals.
Now those belong to the party's intake shard. Both numbers were a `u16`, so every old use would have compiled, and been right in any test with one shard.

| option | against it |
| --- | --- |
| Read every use | Nothing stops the next one |
| Give `Shard` itself two types | One worker serves both roles of a shard, and has one record for them |
| **Remove `shard_of`, and return `IntakeShard` and `ClearingShard`** | `.index()` still gives a bare number |

Each type can be made only from a party or from an auction, and only `IntakeShard` gives a scope for reservations.
