# Published is not stored

A result reaches its bidder before it is on any disk. That is deliberate: it follows from the log, the books and the seeds, so it can be
computed again. An independent attack showed that we then threw away what it is computed from.

## The defect, and its sibling
Kill one shard's workers in the 300 ms between the publication and the writing of the record. They come back, and compute the window again.
For that they must search the other shards for lasting state. Those had stored their own records, and so refused: "only a live window needs
a carry". The rule stopped for good, with no cheater and no lost disk.

The control nodes made the same mistake with seeds, which began to age once a window was *published*. With `old_seeds_s = 1` and the shard
down for 20 s, the seeds that open the previous round's state were erased, and the state with them. With the default it takes an hour.

| when is a window over? | |
| --- | --- |
| Store before publishing | Bidders gather the five signatures themselves, so no signature could leave before a sync of the whole record. That is on the wait that matters most |
| When the log is three rounds further | Free: a worker already closes no window until it has stored the one three before. But a retired rule, or one closed by hand, may never get there, and its seeds would stay for good |
| When five operators say that they have stored it | Three of them are honest. But two cheaters and one operator that is down could keep old seeds for good |
| **Whichever of the last two comes first** | for seeds |

A carry is public and stays in the record, so serving it too long costs only a read. It goes by the log alone. The three constants
that this rests on were in three crates, and are now together in the ledger, with their relation asserted.

One trap: a node with a new disk knows of no stored window. If its own view capped what it believes of its peers' erasures, it would wait
for seeds that no longer exist. Three peers' word is now enough by itself, since one of them is honest and had the evidence.

## A party that never bids
`netting` pays a bank that sends no sheet, and so never has the pad keys. Rules with state already put those keys into the results.
[Journal 124](124-four-loose-ends.md) said that doing so for every rule would cost `lane` an exchange. **That was wrong**: the exchange happens only if some recipient has no
sheet, and in `lane` there is none. The special case is deleted. A party that bid in an earlier stage of the round has the keys too, and now
counts as a bidder, or `tender` would make 15 public-key encryptions for every shipper.

## A bid for one load that landed on another
The agent's API has always named the round. The command line picked one after it had waited for the operators, so a bid that was typed
during an outage went to the next round's auction of the same number.

Taking the time before the wait mends only that case: someone who reads the listing, thinks for a minute and then bids still slides. So the
folder notes the round that `auctions` last showed, and a bid goes there or nowhere. We thought of demanding `--round` always, which is
simpler still, but then every script and example must first parse a listing. A folder that has never listed anything has seen no load through
this tool, and gets the round that was open when the command started.

## The genesis names the format
These mends change what is stored and sent. A replay skips entries that it cannot decode, so a new release on an old log could have opened a
closed window again. The genesis now carries a number, and no ledger can be made from another. The control node's vault starts with it too,
since the error for a vault that does not decode advised wiping the disk.
