# Two rules written after the tuning

## The problem

The work on exchanges ([138](138-sums-and-searches-in-fewer-exchanges.md), [139](139-division-finds-and-indices.md)) was measured
on the examples that guided it. Does it help a rule that it never saw?

Two rules were written independently after the last tuning, from the tutorial, the language reference and the page on labels,
without reading the compiler or another example. Neither was changed after its cost was seen. "Old" is d88db87.

- [round_trip](../examples/business/round_trip.bh) buys two legs singly or as a package: three minima, a sum and a budget.
- [overbooked](../examples/business/overbooked.bh) shares a ship pro rata: a product and a division by a secret for every bid.

## Are they right?

Both versions accepted both rules as first written. Each rule got a plain Python oracle, which is not kept. The one for `round_trip` tries
every pair of carriers. Under both versions `eval` agreed with it on all 1,500 auctions of each rule: 1,000 from `bulkhead generate`, and 500 with realistic
values. Those include 242 ties between package and legs, and 620 classes that were cut. The four cluster runs below agreed too.

## What `explain` estimates

For 2,000 auctions of 200 bids, with `--for-rtt-ms 60 --for-mbit 1000`:

| rule | | exchanges | AND gates | MB that an operator sends | forecast wait |
| --- | --- | --- | --- | --- | --- |
| `round_trip` | old | 59 | 99,776,000 | 225 | |
| | new | 23 | 893,184,000 | 835 | 1.84 s |
| `overbooked` | old | 437 | 1,196,944,000 | 2,717 | |
| | new | 172 | 4,045,952,000 | 5,397 | 18.31 s |

Exchanges fell 2.6 and 2.5 times, near the median of 2.76 over the older examples ([137](137-forecasting-the-wait.md)).
Gates rose 9.0 and 3.4 times, and bytes 3.7 and 2.0 times. In the forecast for `overbooked`, hops are only 5.39 s, and sending
and computing are 12.60 s. The old version makes no forecast and neither was run at this size, so **we do not know that
`overbooked` clears sooner at full size**.

## What a cluster counted

One round of 20 auctions with 20 bids each, on seven operators, by `bulkhead-lab run --rtt-ms 60 --mbit 1000 --window 20`.
Each was run once, on a machine with a load of over 100 on 32 cores, so the times are rough. The old version does not count exchanges,
and its lab does not delay bidders.

| rule | | exchanges, estimated | counted | gates, estimated | counted | MB sent, estimated | counted | close to result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `round_trip` | old | 45 | | 123,040 | 110,336 | 0.3 | 2.4 | 1.7 s |
| | new | 19 | 18 | 976,000 | 1,288,448 | 0.9 | 53.6 | 0.9 s |
| `overbooked` | old | 300 | | 1,435,360 | 1,547,584 | 3.3 | 8.1 | 10.1 s |
| | new | 74 | 74 | 55,056,960 | 53,216,256 | 54.0 | 214.0 | 3.5 s |

The wait fell about two and three times, for 12 and 34 times the gates. The new forecasts were 0.80 s and 2.52 s.
The counted bytes are the busiest operator's over the whole run. They exceed the new estimates by 53 and 160 MB,
and the old ones by 2 and 5 MB. We did not find out why.

## Where the author stumbled

No error message was seen, so this says nothing about them.

| stumble | now |
| --- | --- |
| The three pages do not say how a workload writes `None`, a bid that is no record, or a withdrawal. It was learnt from what `generate` wrote | in the tutorial |
| `explain` counts "exchanges", which none of the three pages defines | in the language reference |
| "One or two AND gates for each bit" is far off at 60 ms, where `round_trip` takes 2,233 gates for a bid of 75 bits | likewise |
| What `by_sender` hands its closure, and whether it takes records of one's own, had to be guessed | likewise |
| An output `to each` after `once` still has to sum a list of one row | left as it is |
| `explain` gives a row of `allotment` as 97 bits, and then as 64. It does not say what the other 33 are | not mended |
| `explain` prints "1 bits", and for `round_trip` describes the mechanism `local`, which no variable in its list has | not mended |
