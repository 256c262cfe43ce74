# Intake by bidder, clearing by auction

## The problem
A shard both took and cleared the bids of its own auctions. A carrier bids all over the market, so it signed a sheet for each shard and got seven receipts for each.
Four shards made 2.3 to 3.1 times the sheets of one, and sixteen made five times ([56](56-how-far-it-scales.md)). A sheet costs about the same whatever it holds, since
the cost is in waking up. So four workers for each operator took 2.6 to 2.9 times the CPU of one, for the same round.

## The design
A party sends all its sheets to one *intake shard*. Books, receipts and seals are as they were, and so is the argument that a saved bid is never lost. The intake shard
cuts each sheet into fragments, and streams them to the siblings that clear their auctions. Those are rules X1 to X5 of [the protocol](../docs/protocol/inputs.md#the-shuffle).

### What a row holds
| option | for | against |
| --- | --- | --- |
| this operator's shares of the bid | The pads are expanded once, at the intake | A stream is secret and differs at every operator. It is three times as large, and only a sibling can make it again |
| **the bid's ciphertext, with its offset in the pad** | It is public, and the same at every operator | Every clearing shard derives a party's pad keys: 9 µs, and then they are cached |

We began with the first. The second won because of what it does to the next question.

### When a sibling is dead
Without a remedy, one dead worker stalls all of its operator's shards, and three dead workers anywhere stop the window.

| option | against |
| --- | --- |
| wait until the shard has moved | 10 s to notice, and then a recovery |
| a sibling stands in: it fetches the sealed books from other operators, checks them and shuffles them | Somebody must choose the stand-in, and replace it if it dies too. It takes a whole shard's sheets and signatures at its busiest moment, and everybody waits for it |
| **each clearing shard fetches its own fragments from other operators** | More connections: seven for each pair of a clearing shard and a dead sibling |

Only the last was built. It has no role to assign, and each shard fetches just its own part. Three equal lists of hashes stand for the bidders' signatures, which a fragment does not carry.
The wait of 1 s before a rescue decides nothing but the source, so it can be wrong without harm.

### When a page leaves
A page for each commit interval would be 36 × 36 frames in each interval at each operator. A timer of its own would be one more to attack. So a stream holds back up to an eighth of what it has sent,
and nothing from the close on. A clearing shard then knows enough to forecast its triples, and a small stream takes a logarithmic number of frames.

## Both designs, measured
Intake by auction is cfcae30, and intake by bidder is that with 8e8a738 to fcb8601. So the second also has [homes](229-one-home-for-each-bidder.md) and [one answer from each operator](226-one-answer-from-each-operator.md).
Each column is one run on its own 28 VMs of 2 cores, four workers for each operator, with no delay and a window of 200 s. The four ran side by side. The VMs' speeds differ by up to two times.
Every bid was saved, and every result was right.

| | dense, by auction | dense, by bidder | sparse, by auction | sparse, by bidder |
| --- | --- | --- | --- | --- |
| bids, and auctions | 2,069,203 in 10,000 | the same | 247,204 in 40,000 | the same |
| sheets | 342,901 | 109,569 | 222,831 | 195,032 |
| operators' CPU for a bid, µs | 455 | 282 | 3,073 | 2,165 |
| five receipts, median and p99, ms | 90, 263 | 60, 251 | 84, 258 | 68, 252 |
| close to published, s | 3.63 | 3.29 | 0.98 | 0.98 |
| close to result, p99, s | 4.24 | 4.17 | **1.81** | 2.05 |

We expected intake by auction to win on sparse traffic, where most sheets hold one bid and the shuffle saves none. It lost on CPU there too. It relays three sheets in four through a gateway,
and that costs more than a row does. Its shorter wait there comes after the publication, and is within what two sets of VMs differ by.

A real round of 600 s at Tidewater's size, with all four clusters side by side on one busy machine:

| operators' CPU, s | 1 worker each | 4 workers each | ratio |
| --- | --- | --- | --- |
| by auction (bcf2bd5, listed by administrators) | 168 | 481 | 2.86 |
| by bidder (posted by shippers) | 184 | 351 | **1.91** |
| by bidder, an earlier pair at 3f482dd | 202 | 383 | 1.90 |

The aim was 1.9. What is left does not depend on the sheets: every shard has its own links, heartbeats, commit intervals and small batches of triples. The 9% more with one worker is from one pair,
and we have not told the postings' share of it from the shuffle's.

## What failed
- **A lost frame cost a second.** At first a reader that lacked a page waited for the rescue. Seed 316178, which loses 1.7% of all frames and has 35 windows to catch up on, then ran out of time.
  A reader now asks again from its first missing page.
- **The same seed failed again**, by 2.5 s of 180. Two shards of one process talked through a socket. They now read each other's pages directly. That edit also changed the seed's schedule, so its passing
  proves less than it seems to: it has only some seconds to spare.
- **Quotas were left as they were**, which was safe and wrong ([228](228-quotas-after-the-shuffle.md)).
- **Closes can now differ within one auction.** An outage moves the close of one intake shard, so its parties may bid for longer than their rivals. They learn no bid by it ([233](233-an-attack-on-postings-and-the-shuffle.md)).

Four planted bugs each fail a test of `lab/tests/shuffle.rs`: no rescue, a rescue on two operators' word, a page taken twice, and a stream with a gap.
