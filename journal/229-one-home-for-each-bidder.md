# One home for each bidder

## Going straight there
A bidder connected to any worker of each operator. With 36 workers, 35 of 36 bidders had every sheet and receipt relayed by a sibling.

It cannot work out where to go. It learns its party's number only from the welcome, and each operator moves shards among its workers as it likes.
So the gateway names the bidder's *home*, after the welcome and whenever the shard moves.

We could have had the gateway hang up after that. But a home may be dead before its control node knows, or out of this one bidder's reach. So the bidder
keeps the link that it has until the home has welcomed it on a second one. That costs one more handshake with each operator when it starts.
It follows only addresses in its own description of the cluster, or a cheater could aim every bidder at a victim, and dials at most once in 2 s.

## The busiest party
We expected to need several intake shards for a busy party, assigned by weight. In 200 draws of the generator's law, with parties dealt by number:

| market | the busiest carrier's bids | in mean shards | the fullest intake shard's bids: median, worst |
| --- | --- | --- | --- |
| 28M bids, 2,800 carriers, 36 shards | 1.4M | 1.8 | 2.7 and 3.9 times the mean |
| 103M bids, 10,000 carriers, 128 shards | 3.8M | 4.7 | 5.5 and 8.3 times |

But an intake pays for sheets, and hardly for bids. We had one carrier send all 374,000 offers of a round in about 500 sheets, and one shipper 4,100 terms in
as many, to four shards. This was the test profile on a busy machine, so the figures are rough. They are means of the seven operators.

| worker | takes | CPU |
| --- | --- | --- |
| 0 | 500 sheets, 374,000 bids | 1.47 s |
| 1 | 500 sheets, 4,100 bids | 1.24 s |
| 2 and 3 | nothing. Like the others, each clears about 95,000 bids | 0.77 s |

So a bid costs its intake about 0.6 µs. At that price the fullest of 36 shards spends 0.8 s more than the mean in a round of 600 s.
A busy party sends larger sheets, and no more of them than any other carrier, so dealing parties by number evens out what is dear.

| option | what it would even out | what it takes |
| --- | --- | --- |
| a shard by weight, at admission | little: one party is more than a shard's share, and a weight is only last round's guess | the assignment in the ledger, by round, and told to bidders |
| several shards for one party | all of it | the same; a quota split among shards; links to several workers; a new ciphertext and version for a bid that changes shards; postings resolved across shards |
| **one shard, by number, for good** | sheets | nothing |

We took the last. Since a party's shard never changes, no saved sheet can turn invalid, and no bid is ever sent again through another shard.
It does not suit a party that signs a million bids singly: that makes the figures in the first table those of sheets. Such a party can bid in larger sheets.

## Two things that we left
**Every worker is fed the whole ledger.** With 45,000 parties and 140,000 auctions listed, a snapshot is 4.4 MB, is encoded once in 28 ms, and is decoded in 80 ms.
An intake shard needs every auction, and any gateway must know every key to stand in for a home, so little could be left out.

**A window keeps the pads of 8,192 parties.** When that cache is full, it always drops the highest number, so it does not thrash: the other 8,191 stay.
A miss costs 9 µs. One of 36 clearing shards sees 2,800 carriers, who have the lowest numbers, and at most 3,900 shippers, one for each of its auctions.
