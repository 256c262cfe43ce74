# Whether the gain is general

## Two rules that nothing was tuned on
An independent check wrote `pooled_truck` and `routing_guide` from the language's manual, before it read the engine. These are their first counts, at 60 ms and 1 Gbit/s, against the engine of 5a4d5fe7.

| exchanges; products in millions | 20 auctions of 20 bids, before | untuned | 2,000 of 200, before | untuned |
| --- | --- | --- | --- | --- |
| `pooled_truck`: sums under three thresholds | 26; 0.9 | 24; 0.7 | 36; 207 | 34; 195 |
| `routing_guide`: three minima in a row | 48; 1.8 | 46; 1.6 | 82; 555 | 80; 518 |

**Each gained two exchanges, or 2 to 8%.** The rules that the engine was tuned on gained 23 to 40%.

## Every example
`explain` only estimates, so the `counts` example now runs any rule on lists as uneven as Tidewater's. "Before" is the engine of 8decfd71, which has groups and imports. Its estimates equal those of 5a4d5fe7 for every
rule that both compile. "Untuned" has the search and the tournaments. "Now" adds the ranking for passes, and [sorts whose steps overlap](866-sorts-whose-steps-overlap.md). Nothing here was timed.

| exchanges | 20 of 20, before | untuned | now | 2,000 of 200, before | untuned | now | its products, times | its opened bits, times |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `yard_space` | 233 | 232 | 127 | 534 | 547 | 233 | 0.85 | 1.47 |
| `depots` | 498 | 498 | 293 | 1,063 | 1,068 | 567 | 0.89 | 1.30 |
| `standings` | 231 | 231 | 140 | 565 | 569 | 313 | 0.61 | 1.50 |
| `market` | 120 | 86 | 86 | 220 | 131 | 131 | 1.51 | 0.72 |
| `capacity` | 114 | 85 | 85 | 219 | 132 | 132 | 1.58 | 0.73 |
| `freight` | 140 | 136 | 67 | 216 | 220 | 151 | 0.60 | 0.70 |
| `fleet` | 112 | 104 | 66 | 165 | 159 | 126 | 1.14 | 0.88 |
| `dock_doors` | 265 | 265 | 223 | 1,188 | 1,189 | 918 | 0.79 | 1.30 |
| `lane` | 19 | 17 | 17 | 31 | 24 | 24 | 1.04 | 1.14 |
| `volume_rebate` | 172 | 170 | 122 | 182 | 177 | 150 | 0.98 | 1.27 |
| `packages` | 73 | 68 | 56 | 81 | 63 | 67 | 0.82 | 0.99 |
| `routing_guide` | 48 | 46 | 44 | 82 | 80 | 69 | 0.94 | 0.97 |
| `budget` | 14 | 11 | 11 | 25 | 22 | 22 | 0.97 | 1.03 |
| `backhaul` | 459 | 459 | 415 | 1,200 | 1,213 | 1,092 | 0.97 | 1.05 |
| `secret_winner` | 21 | 16 | 16 | 34 | 31 | 31 | 0.91 | 1.10 |
| `pooled_truck` | 26 | 24 | 24 | 36 | 34 | 33 | 0.94 | 1.00 |
| `detention` | 54 | 55 | 55 | 133 | 126 | 126 | 0.82 | 0.84 |
| `rebate` | 34 | 34 | 34 | 40 | 38 | 38 | 0.90 | 0.99 |
| `hhi_score` | 72 | 75 | 75 | 285 | 270 | 271 | 0.77 | 0.85 |
| `spot_load` | 27 | 24 | 24 | 42 | 40 | 40 | 0.93 | 0.95 |
| `shipper_budget` | 53 | 53 | 53 | 151 | 151 | 144 | 0.74 | 1.01 |
| `overbooked` | 83 | 83 | 83 | 230 | 221 | 220 | 0.80 | 0.87 |
| `score` | 40 | 36 | 36 | 71 | 70 | 70 | 0.82 | 0.90 |
| `dock_slots` | 504 | 504 | 470 | 16,041 | 16,059 | 15,952 | 0.70 | 1.28 |
| `equipment` | 21 | 21 | 20 | 38 | 38 | 38 | 0.86 | 0.97 |
| `lottery` | 17 | 13 | 13 | 24 | 24 | 24 | 1.08 | 1.34 |
| `best_and_final` | 14 | 14 | 14 | 145 | 147 | 147 | 0.78 | 1.01 |
| `rate_index` | 44 | 44 | 44 | 64 | 65 | 65 | 0.88 | 0.93 |
| `shortlist` | 33 | 33 | 33 | 62 | 64 | 64 | 0.94 | 1.12 |
| `median` | 90 | 90 | 90 | 97 | 101 | 101 | 0.76 | 1.01 |

No exchange changed in `battleship`, `betting_millionaires`, `biomatch`, `historical_millionaires`, `interval`, `kmeans`, `kmeans_unrolled`, `rochambeau`, `round_trip`, `tender`, `two_round_bidding`. `netting` and `guessing_game` are left out.

Of 41 rules in the large round, 24 take fewer exchanges and 4 more, and the median is 0.95 times. In the small one, 21 take fewer exchanges and 2 more, and the median is 0.95 times.
**So the gain is not general.** It is large for searches, sorts, passes and two tournaments in a row. Sums gain a tenth at most, and divisions and loops over secrets nothing.

## Three losses that were in the estimate
[863](863-prices-from-measurement.md) gave 65 to 79 exchanges for `rate_index`, 252 to 266 for `best_and_final`, and 29 to 31 for `secret_winner`. Counted, they are 64 to 65, 145 to 147, and 34 to 31, each with fewer products. We left them.

`best_and_final` takes only 26 in one batch. Its footprint is quadratic, since it holds each final bid's sender against every opening's, so a stream runs several batches in turn. That is not mended.

## The engine's own time
A tree of gates was planned once for each of 21 pairs of fan-ins, and each merge moved the rest of its row. One pass for each of six fan-ins now prices every root on its way. And the routes to a heat's rivals are written in runs.
Together they cut `lane` from 216 and 217 ms to 170 and 165, back to back on a very busy machine, with the same counts. We did not time them apart: a profile had 9% in the first, without its allocations, and 2% in the second.

## The spare for a first window's rush
[861](861-one-strategy-for-a-shard.md) found no gain from `Engine::usage_after_rush`. We made no further real run, and removed it. It is in the commit "Prepare a first window's search for the closing rush".
