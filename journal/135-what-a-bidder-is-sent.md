# What a bidder is sent, and one huge sheet

`tender` has no secret arithmetic, and still took 2 s at 60 ms. Each of 40 carriers is in most of 2,000 auctions, and was sent each whole
result. Of some 6 KB, five were the openings of commitments, which no client reads. In `capacity` and `market` each carrier was
sent all the others' ciphertexts. Such excerpts came in pages from one operator each, which took a round trip, and 750 ms more if that
operator lied.

## Options
The figures are estimates for `tender`: what one of five living operators sends, and how long that takes at 1 Gbit/s.

| | | |
| --- | --- | --- |
| as it was: one copy, asked for | 90 MB | 0.8 s, and 750 ms for a liar |
| three copies, unasked | 190 MB | 1.5 s |
| Reed-Solomon fragments, any five of seven, with hashes that three vouch for | 90 MB | 0.7 s |
| only what concerns the bidder: one copy, asked for | 13 MB | 0.2 s, and 750 ms for a liar |
| the same, three copies, unasked | 27 MB | 0.2 s |

We first designed the fragments, in the belief that the bytes were the order book, which every bidder does need. Reading journal 61 again
showed that they were not. Only the last row was built.

## Views
A result is now hashed so that a bidder can check a *view* of it. The openings are hashed apart, and stay in the record for the audit. More
than four private outputs are the leaves of a Merkle tree. `lane` has two, and for those a path would be longer than the data.

The trap is a cheater who shows a winner somebody else's leaf, so that a lost award looks like none. The leaves are in bidder order, and a
view must have the bidder's own or those on both sides of where it would be.

A view of more than a page has all the private outputs, as before. It is then the same for everyone, and is encoded once, however many ask.

## No timer for a liar
Up to 3 MiB for a window come unasked from three operators, one of which is honest. Each sends a long excerpt only once, since a bidder
also asks again while its copy is in a queue. The bidder asks for no pages while one of its three has yet to answer, for up to 750 ms.

Above that there are pages as before, but the bidder keeps three operators busy, at the end with copies. So two liars cost round trips
and no timer. In the simulator, with two of them withholding pages, the wait fell from 778 ms to under 100.

## Measured
Real processes, two dead, 60 ms and 1 Gbit/s, one run each. The load average was 110 and then 260, so between 15 and 45% of the bids
missed the close. The builds differ in other changes too, and the new one is less optimised. So this shows a direction only.

| `tender` | from the last worker's results to the last bidder's | the busiest operator sent, in all |
| --- | --- | --- |
| before, 222,000 bids | 1.2 s | 159 MB |
| after, 233,000 bids | 0.3 s | 64 MB |
| before, 348,000 bids | 3.8 s | 462 MB |
| after, 274,000 bids | 0.4 s | 80 MB |

In a profile with all 411,000 bids, delivery took 1.4 CPU-seconds in five operators and 640 clients together, mostly to copy and to hash.
Computing took 0.7 in each operator, and is now the larger part. The same pair of runs for `capacity` showed nothing: 0.7 s and 0.9 s, at the
end of a minute's wait on a starved machine.

## One sheet of 45,000 bids
Timers showed that the operators were not the cause. Of 355 ms, the network and the operators took 100, and the bidder's disk 20. The
other 236 were one thread of the bidder's, which made each order's JSON, ran the giver's program on it, and filed it in two maps.

The program now runs on many threads, and so does the player's making of JSON. One map became a sort. The other is filled while the disk
syncs. The best run since took 202 ms, of which 101 were the bidder's own. Others took from 240 ms to 2.2 s, with a load average of 100 to 180
on 32 cores. So the target of 250 ms is within reach, and is not shown. A bidder with one core gains little.
