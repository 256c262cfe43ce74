# State belongs to a key

## The problem
Lasting state followed an auction's number. An independent check wrote an account with a secret balance, listed one shipper as
auction 0 and, a round later, another. The second was sent the first one's balance. We repeated it as a test on real processes:
shipper 1 paid in 5 and was told 777,005, and shipper 0, back under another number, was told 1 in place of 777,001.
The central interpreter did the same, so no comparison with it could have shown this. The meaning of the language was wrong.

## The language
A program now says `state per shipper;`, and a round lists each key once. There is one key for all of a program's state. With
several, two auctions of a round could share one and not the other, and each would leave a different value for it.

There is no default key. "All parameters" would silently start an account anew whenever its `miles` changed, and "the parties" would
merge a shipper's lanes. The refusal's hint names the party parameters, which is the choice that cannot leak. The cost is that
every older program with `state` needs one more line, and one without parameters needs a parameter to have two auctions a round.

A parameter in the key is the same party in the next round, so the checker now lets it keep its name there: `{read: shipper}` state
needs no `declassify`. State whose label names any other parameter is refused.

**A wrong guess.** We first looked for such names in the inferred label of the value that is kept. A twin that pooled shippers' deposits in an
unlabelled total was accepted. Inference turns a forgotten `shipper` into "all shippers together", that comes round again through the
state, and the join absorbs the name that we were looking for. The rule now infers a second time, as if no name were forgotten. The first
inference still forgets, so an undeclassified leak is refused even without the new rule.

What the checker cannot refuse: state that is labelled `{read: nobody}`, keyed by a lane, and declassified to whichever shipper has that
lane. That is also how an honest pool is written. `explain` says whose auctions the value comes from.

## Shards
Auction `k` is in shard `k % shards`, and a key may have any number in the next round. We built only the last of these.

| option | why, or why not |
| --- | --- |
| Put all of a stateful program in one shard | It does not scale |
| Place an auction by the hash of its key | No state would ever move. But a bidder checks a result's Merkle path, and that none was left out, from the auction's number alone. It would need the round's listing for that, which the ledger forgets after four rounds |
| Move the state | A carry is already public ciphertext under the window's certified head, so it can come from anybody, and nothing outside the worker changes |

The shard that holds a key drops it when the round's listing has it elsewhere. The shard that lists it reads the other shards'
carries until it has found all its keys. A key is new only when every shard has been read to its end, because a cheater who could
hide an entry would reset a balance. So a carry's digest now covers pages of 256 KiB, each checked as it arrives.

A worker asks its own operator first, and one more every 250 ms. Its own siblings alone would not do: one shard may be served by
other five operators than the next.

The price is that a shard with a new key reads all of the deployment's state. If that comes to matter, carries can be sorted by key under a
Merkle tree, which would prove absence in a few hashes. Rounds that list the same keys in the same shards read nothing.

## Pads and seeds
Each window masks every key's state anew, listed or not. So a key that stays away for a year needs only the last window's record and seeds,
and erasure needs no new rule. A listed auction takes the pad of its number. A shard's dormant keys take the numbers that follow its
last auction, in the same residue class, so they meet no other shard's. A carry names its own pad and its key, and the engine refuses
one whose key is not the auction's.

One trap turned up in writing this. A worker that is very late finds the round's listing forgotten, which reads as empty. It would keep
other keys than its peers, and put a pad on another secret than theirs. It stops instead, and adopts the record.

## Tests
- On real processes, `budget` cleared 6 rounds of 300 auctions on 4 shards, with one operator wiped, one worker killed and one operator
  lying. All 1,800 results were those of `eval`.
- In the simulator, five rounds in which keys come, go and change shards passed 60 seeds with every kind of fault. Three run in CI.
- We took eight safeguards out, one at a time: the search of other shards, the dropping of a key that has moved, the shard's part in a pad's
  number, the ledger's refusal, and the four checks on a fetched carry. Six were caught at once, and we tried the head's signatures only later, when they were caught too. Without the check that a carry is of the
  right window, the test still passed: its cheater replayed an old head but sent today's pages, so the next check refused it. It now
  replays both, and the test fails as it should.
- We have no clean figure for what reading other shards adds to the wait for results. The machine was too busy.
