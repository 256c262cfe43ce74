# Small circuits against shallow ones

## The problem

Each layer of ANDs is an exchange, and each AND is a triple and 18 bits sent by every operator. A rippling
comparison of n bits has n ANDs and n layers. The textbook tree has about 3n ANDs and log n layers. `lane` is 14
levels of comparisons, of which the first have tens of thousands of lanes in a batch and the last a handful, and
it must run both on one machine and across 60 ms. No one circuit suits all of that.

## A cheaper tree

The textbook describes a stretch of bits by (less, equal), which costs an AND for every bit before the tree even
starts. We describe it by (whether it decides, what it decides if so). For one bit these are `x ^ y` and `y`,
and both are free. Joining two stretches costs two ANDs, and pushing the carry through one costs one. So with k
stretches a comparison costs 2n - k, and **each layer saved costs exactly one AND in each lane**. Addition is the
same chain.

| 32 bits | small: ANDs, layers | shallow: ANDs, layers |
| --- | --- | --- |
| compare | 32, 32 | 58, 6 |
| add | 31, 31 | 129, 5 |
| multiply | 993, 31 | 1,091, 11 |
| divide | 1,085, 588 | 2,259, 225 |

That makes the cost model one number: how many ANDs a layer is worth. A comparison is shallow if it has fewer
lanes than that. Each use decides for itself, so one tournament ripples at its foot and not at its top.

## The whole of `lane`

399,526 bids in 4 batches. The counts are exact.

| a layer is worth | ANDs an offer | exchanges | |
| --- | --- | --- | --- |
| 0 | 95.5 | 553 | `--for-rtt-ms 0` |
| 1,000 | 96.7 | 365 | |
| 10,000 | 103.6 | 202 | |
| 69,444 | 125.6 | 120 | the default: 1 ms, 10 Gbit/s |
| 416,666 | 145.5 | 112 | 60 ms, 1 Gbit/s |
| 1,666,666 | 165.3 | 109 | |
| anything | 183.2 | 108 | |

The first 350 layers go for 8 ANDs an offer, and the last 12 cost 58. At 5 times the bids the default network
gives 93.6 ANDs an offer in 173 exchanges: wider levels ripple by themselves.

The worth of a layer is half a round trip, over the time to send one AND's bits. At first we forgot that a shard's
4 batches wait together but take turns on the link. That gave 1,666,666 at 60 ms, and so bought 3 layers (90 ms)
for 20 ANDs an offer (143 ms). The model is arithmetic. It has not been fitted to a timed cluster.

## Wrong guesses

- **A multiplier is shallow if its columns are added earliest first.** Ours had 31 layers in both forms. A column
  with an odd number of bits ended as one bit, and so waited for the last carry of the column before. One zero to
  even it out gave 11 layers.
- **A shallow adder is never deeper.** In a tree of sums it is. XOR is free, so bit i of a rippling sum is ready at
  layer i however many additions lie below it, and the whole tree is as deep as one adder. Shallow adders cannot
  overlap, and cost their 4 or 5 layers at every level. An addition that feeds the next run of its own body now
  always ripples.
- **Choosing in the comparison's own layer will help everywhere.** A choice can be merged with the comparison's last
  AND, for three ANDs a bit in place of one. It takes `lane` from 122 exchanges to 108, but from 128 ANDs to 183.
  So the model uses it at the default only in the very last levels, and more widely at 60 ms.

## Wide comparisons

We first judged that comparing all pairs of a few rows at once would save the first of `lane`'s tournaments about 15
layers, and the second none, since it also tracks the runner-up. That was wrong: the same comparisons tell who is second.
They were built later, and take 112 exchanges to 64 ([24](24-heats.md)). The figures above are from before.
