# Results in one frame, without Merkle paths

## The problem
With 10,000 parties on one machine, the last party had its results 0.6 s after they were published ([920](920-a-load-generator-to-believe.md)). Each operator wrote a party three times after a close:
the calendar, the answer and the certificate. Most parties also repeated their watch. An answer had a table of contents, and for each auction a view and its share of a Merkle proof. A model of a national round counted
2.2 GB for that, against 0.19 GB for the bare results.

## The rule
An *extract* is one shard's results for one party, as plain bytes. The bidder believes the bytes that five operators give under the certified head (H7). A long one comes whole from three operators, and as a hash from the rest.
If no five agree, the bidder asks for proofs as before. `verify/models/tests/extracts.rs` searches the rule with four cheaters, and finds six traps when their guards are taken out.

| option | why not |
| --- | --- |
| three equal extracts under a certified head | It needs no second way. But three operators could then forge a result under a true head, where a path made that take five |
| one hash over all shards, cut by the party's home from every shard's public *feed* | This was the first design. It saves a lookup for each party and shard. But it needs a new hash in each shard result, a way to fetch a dead sibling's feed, and five operators with no dead worker at all. It was not built |
| one extract for each shard, cut where the results are | **Chosen.** The subscriptions and reports between siblings stay as they were, and each shard may have another five. The lookup took 0.2 µs, which makes 20 ms for a shard with 100,000 watchers |

What all readers of a result share is encoded once, so a cut is a copy of about 20 bytes for each auction. The answers are written on the heavy threads, 64 to a task, and wake no link's task.
A reader that comes after the close still goes by proofs. It needs only three operators to have the record at hand, and it keeps that code in daily use.

## Figures
3,028 parties, 1,500 auctions and 300,000 bids (`nation.py --scale 0.03`), at 60 ms with two operators dead. The machine was busy, so these are processor times, sampled by `perf` from the last shard's computation to the last party's
result. They include the lab's delay lines and the player's history. Each is one run, old and new back to back.

| for each party | before | after | floor |
| --- | --- | --- | --- |
| writes by one operator after the close | 3, and a read for most | 1 | 1 |
| one operator, one shard | 93 µs | 47 µs | about 20 µs, which the kernel takes for the write on loopback |
| the client, one shard | 540 µs | 370 µs | about 170 µs: 80 for five signatures, and 90 in the kernel |
| one operator, 12 shards on three workers | 112 µs | 98 µs | the same |
| the client, 12 shards | 430 µs | 440 µs | the same |

No function above the floor has more than 5% of the time. Each link and each client is touched once in a long while, so we take the rest for cache misses, but did not count those.
The calendar, the certificate and the extracts were measured only together. The runs with 12 shards show no gain beyond their noise: under more load the old code took 182 µs.
We suspected answers that left without a slow shard and so cost a second frame, and a gateway now waits 25 µs longer for each auction, up to 0.5 s. That was not measured.

## What failed
- **Waiting twice.** After 250 ms without a quorum the bidder asked for proofs, and then waited another 250 ms for senders whose workers were dead. A fault test caught it at 677 ms. An operator that has had its time for a shard is not awaited again.
- **Only two answers.** A patience that starts at the third answer never starts if five gateways have died in silence. The bidder now asks those that have answered again, and a certificate from one of them does as well.
  That costs the other operators nothing, so a cheater gains nothing by answering early.
- **Old tests passed for the wrong reason.** A test that lied about proofs was never shown any. They now spoil the extracts first (`by_proofs`).
- Checking the five signatures as a batch was not tried again: below six, single checks are quicker. A cache of checked signatures that the player's clients share would flatter the benchmark, and help no real bidder.

## What it costs
With two cheaters and a dead worker, or with three operators out of a bidder's reach, results take a round trip more, and 250 ms plus a random 50 to 150 µs for each auction (3.25 s at most). It was 50 µs at first. On separate machines, where a worker took half a second to reach 12,500 parties, 21,545 of 100,000 asked for proofs.
A broker's extract repeats each auction's parameters, which are about half of its bytes.
