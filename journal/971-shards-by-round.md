# 971. The number of shards belongs to a round

## The problem
The number was fixed at deployment. A market that grew had to start with more shards than it needed, at 1.9 times the processor time for four, or name a successor. A successor loses
the persistent state, and every party must accept it.

## Options
| option | why not, or why |
| --- | --- |
| Many small shards from the start, moved between workers | Each has its own links, heartbeats, seals and stock, whether or not it has a worker to itself |
| Only the clearing shards change, and homes stay | Taking sheets is most of the work, so nothing would be gained |
| Consistent hashing, so that few parties move | Nothing of a party lasts from round to round in its home, so a move costs one handshake. It would only make the shards uneven |
| Ended shards stay in every window, empty | They would seal for ever, and a lower number would save nothing |
| **The number is fixed for each round when it opens, as its seeds and quotas are** | Built |

A bidder learns the numbers from the calendar, and not with the round's epoch, because an appeal *for* the calendar must already go to the right shard.
A proof of results now names each result's place among its shard's, so that it can be checked with no knowledge of the number.

## What could fall between shards
Each has a test, and those with a star are in `verify/models/tests/resharding.rs`.

| trap | mend |
| --- | --- |
| \* A saved sheet names its shard | Open rounds keep theirs |
| \* A range of versions served earlier rounds too. One from the next round's home is unknown to this round's, so a later process could get a lower one, and its saved amendment would lose | A range serves only rounds with the same home |
| Terms are sent to the next round's home, under this round's range | A range names its shard, and V5 asks there |
| A lagging worker said `Malformed`, which is final, of a shard that it had not heard of | It says `NotReady` until the round is open |
| \* State that no auction lists lay in a shard that ends | Exactly one remaining shard adopts it |
| \* A shard that comes back could go on in its old stock | Continuations were by window already |
| \* The ledger forgets a round three later, since closing a round shows that the one three before is stored. A shard that has ended closes nothing | Seals wait for its vouchers |
| The cold store took a window without the shard for a lost one, and the worker would never serve again. Any asker could have set that off | It passes over such windows |
| With two operators down, a new shard's five workers would each wait for five peers | A shard that is newer than the control node's incarnation was never served |

The seventh was found by reading the comment on `BACKLOG_ROUNDS`, and no ordinary test would have met it: all workers of the shard must stop between publishing and storing, and stay away for three rounds.
A new vote would have shown storage directly. The voucher shows it already, but could be given up after ten minutes, which would now stop the rule for good. So that one voucher keeps its seeds without a limit.

## Figures
120 seeds from 9,700,000 kept every promise. 43 of them had a change of the number of shards, 140 in all, and 15 a move to a spare with a mirror.

Real processes on one busy 32-core machine, 60 ms apart, with one operator lying and one dead: five rounds of 25 s with 2, 2, 3, 1 and 2 shards.
With 250,309 bids, all 1,250 results agreed with the oracle, and came 1.1 s after the close (median). Every sheet that was sent more than about 0.1 s before its close was saved, in every round alike.
So short a window squeezes 11% of the bids into that last moment. With 1,001,329 bids and other runs beside it, the machine was overloaded, and sheets of up to the last second were late, 40% of the bids.
That too was so before any change as after. All 5,000 results were right.
