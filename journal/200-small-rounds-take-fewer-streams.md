# Small rounds take fewer streams

## The problem
A round of 20 auctions of `capacity` has 4,000 bids. Compiled for 60 ms, it should cost an operator 30 MB, and it cost [about 130](185-how-much-to-keep-in-stock.md).
We blamed groups of 1,536 gates that stay nearly empty. That was half of the cause.

These are the engine's counts for such a round, on eight streams, as the megabytes that one operator sends to six peers:

| | in the lanes that are used, by words of 64 | filling up groups |
| --- | --- | --- |
| prepared products | 39.5 | 63.4 |
| openings | 9.7 | 6.0 |

That makes 119 MB, of which the counter `symmetric(7)` takes 45 for its products. At full size, 4,000 bids take about 13 MB. So even the used lanes cost nearly four
times as much, because a batch of 500 bids finds it worth buying exchanges with the widest gates.

Real processes sent more still, since the stock keeps growing. Batches of two or three auctions differ in their templates from round to round, and each of the eight streams keeps
blocks of every template. In five rounds, the stock of one operator grew from 522 to 912 million products.

## The options
The scheduler already packs all gates of one layer and template into shared groups, so nothing was to be gained there. But each stream does so alone.
The table has the engine's counts for the same round. Its auctions are dealt evenly, and an exchange takes 30 ms.

| | exchanges | MB |
| --- | --- | --- |
| eight streams, as before | 134 | 119 |
| the same, with an exchange priced at 1/8, 1/32 and 1/128 | 153, 167, 274 | 94, 72, 82 |
| the same, with narrow gates only | 218 | 26 |
| four streams; two | 143; 145 | 79; 55 |
| **one stream** | 158 | 35 |
| one stream, with an exchange priced four times as high | 144 | 48 |
| one stream, with an exchange priced at 1/2 and 1/8 | 169, 214 | 29, 24 |

- A cheaper exchange alone does little, since more layers fill up more groups.
- Narrow gates meet the target, but add 2.5 s to the wait. For a small round of `lane` they take 56 exchanges in place of 22.
- A gadget cannot price whole groups by itself, because it does not know which other gates will share its layer. We did not build that.
- A layer could go on in the group that the layer before left half used. That would save the 63 MB at no cost in exchanges. But it changes what a position in the stock means,
  and the lanes that are not used must then stay unopened. We did not build that either.

## What we chose
With wide gates, a round takes one stream for each 4,096 bids, and at least one (`Engine::busy_streams`). A bid that may need several KiB of memory counts for as many, and no batch waits
for another while a stream is idle. A shard of 32,768 bids or more is dealt exactly as before, and so is every round on narrow gates.

The price of an exchange stays as it was. So a small round's batch gets the circuits that a larger round's batches already had. A round of 20 auctions of `lane` stays at 22 exchanges, and falls from 16 MB to 5.

Nothing changes about masks. The number of streams follows from the agreed bids and from `Program::stream_bids_min`, which is in the log. A stream that sits out a round keeps its positions in the stock.
The pool guesses the number from the bids so far, and a wrong guess costs only time. Simulated deployments leave the constant at zero, so that their few bids still exercise several streams.

## Measured
Real processes, 60 ms and 1 Gbit/s, all healthy, windows of 20 s, the same bids, and one run each. The bytes are all that one worker sent from one round's end to the next.
The machine was very busy, so we give no waits. The exchanges should add about 0.4 s.

| round | MB before | MB after | exchanges before | after |
| --- | --- | --- | --- | --- |
| first | 423 | 62 | 143 | 157 |
| second, which fills the stock for a burst | 184 | 232 | 143 | 157 |
| third | 167 | 58 | 136 | 155 |
| fourth | 404 | 71 | 151 | 158 |
| fifth | 160 | 49 | 143 | 155 |

All 100 results were the same in both runs. The operators' processor time for the whole run fell from 265 s to 152 s, and the largest operator's memory from 1,272 MiB to 418. After the first round no product was made after the agreement.

**The target of 30 MB is still missed.** The circuits alone take 35 MB, and the later rounds made 54 to 83 million products where they take about 37, since the stock was still growing.
We did not run long enough to see it settle.
