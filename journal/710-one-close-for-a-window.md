# One close for a window

## The problem

With [intake by bidder](207-intake-by-bidder.md), rivals in one auction send their sheets to different shards. Each shard moved its own close after an outage, so one rival could bid for longer
than another: 17 s longer in one run ([233](233-an-attack-on-postings-and-the-shuffle.md)). Two cheaters could arrange that for a friend while one honest worker of its shard was down.

## Options

Only the last was built. The others were argued, or searched in the model.

| design | against it |
| --- | --- |
| Seals wait until all shards have theirs | A restart voids a waiting seal, so cheaters can restart in one shard after another |
| One seal for each operator, over all its shards | Three dead workers anywhere stop the window |
| The first seal anywhere forbids moves | Healthy shards then deny a real outage |
| Hide the difference, by counting only sheets made before the first close | In an outage nobody can attest when a sheet was made |
| A shard is final once it is full and every shard has a seal | Safe in the model, but a third state for little gain. Mixed with the next design it strikes a saved sheet |
| **A move opens every shard again, and nothing is final until the window is agreed** | Verdicts wait for the slowest shard, and one weak shard moves everybody's close |

The price is in the threat model: the promises against made-up outages and late choices now need five prompt honest workers in every shard.

## The model

`verify/models/tests/one_close` has four operators, two shards and lagging ledgers. It was written before the code. In a release build on three threads:

| search | states | seconds |
| --- | --- | --- |
| a restart on an empty disk | 1,593,517 | 3 |
| two sheets | 332,070 | 0 |
| the later of two windows, with schedules | 1,007,739 | 3 |
| the earlier of them | 712,491 | 2 |
| a revocation and two moves | 5,362,108 | 12 |
| workers in both shards | 4,100,572 | 11 |
| a restart in the later window | 51,252,232 | 167 |

The last three are the example `larger_closes`. The tests take 10 s and 174 MiB at most each, in the test profile on a busy machine. Sixteen weakened variants fail.
Two of those took 22 and 47 s until they used the symmetry of the operators as well. A revocation together with a restart did not finish in 200 s.

## What the code needed beyond the rules

The word "fixed" had meant both *full* and *agreed*. Sealing, acking and the cutoff stop at full. Verdicts, heartbeats, the end of a recovery and party seals go on until agreed.

The model does not fetch books, and that is where the other traps were:

- **A copy was pinned to the first seal of its book.** The plan was to unpin copies when the count of moves rises. That misses a worker whose ledger jumps from the old seals to the agreed window,
  since the count of an agreed window is not followed. So a copy now names its seal, and is unpinned whenever the ledger lacks that seal. No count is involved.
- **Cutting a copy to its seal left the cut sheets among its members.** After a move they passed for repeats, and the longer book was never acked.
- **A pinned copy ignored how long its author said that the book was.** A peer that has seen the move reports a longer book to a recovering worker that has not, and is never asked again.
- **A search kept a holder's wrong list for good.** That was right while an honest holder could only ever have one list. Now its pages may be of a deleted seal, so a list with the wrong hash is asked for again.
- **A close by hand was in the journal only as a close**, which a move undoes.

## A wrong guess

A test expected the healthy shard to have filled the next round too during a long outage. Under a rule whose auctions are posted it cannot: that round is not ready until the first is agreed.
The test now uses a rule without a poster, and asserts what the old one only said in a comment.

## Revocations

Only a party's intake shard lists its sheets. A revocation follows the key into successors, so it is reported only once they are sealed too.
A default quota was up to 20,000 sheets for each shard, all of which now go to one shard, and a list holds 16,384. So a party within its quota could put off its revocation until the close.
Default quotas now stop at 16,384 sheets. Lists in pages would lift that, at the price of a new kind of entry, and nobody has needed so many sheets in one window.
