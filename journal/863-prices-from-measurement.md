# Prices from measurement

## The problem
Gadgets choose their forms by three prices: an exchange, an opened bit and a product. A product stood at one and a half opened bits, by a guess. And the engine spent about 30% of its time on
`lane` in asking for prices, since each question looked a template's wiring up in a map.

## What things cost
One operator's processor time, at 60 ms over QUIC with two lying, on a busy machine:

| | time | when |
| --- | --- | --- |
| a proved product, with its packets and signatures | about 20 ns | before the close |
| an opened bit, with its arithmetic | 5 to 8 ns | after it |
| an exchange, in each stream | 1 to 3 ms | after it, beside 30 ms of waiting |

So a product takes three opened bits' processor time, and none of their waiting. If the two count alike, it is worth one and a half. **The guess was right, and the price stays.** We had expected to
halve it, and to double that of an exchange.

What was wrong was the count. A block of 256 groups of products is made and proved whole, so a gate of 177 products takes 256, and one of 114 takes 128. `CostModel::price` now charges that.

| exchanges; products a bid; opened bits a bid | `lane` | `capacity` |
| --- | --- | --- |
| these prices | 24; 413; 277 | 138; 3,763; 2,117 |
| a product at two opened bits | 26; 404; 292 | 162; 2,881; 2,013 |
| a product at one | 26; 433; 302 | 122; 4,878; 2,577 |
| an exchange at half | 33; 277; 250 | 165; 2,646; 1,895 |
| an exchange at one and a half times | 22; 524; 409 | 125; 4,804; 2,514 |

These were counted before the last changes of [861](861-one-strategy-for-a-shard.md) and [862](862-tournaments-that-overlap.md). They show what processor time is to be had: a third of `lane`'s products
buy nine exchanges.

## The planner
A template's inputs and products now follow from formulas, which a test holds against the wirings. In a prototype, that alone cut `lane`'s engine time from 153–175 ms to 106–124. The new
tournaments plan more, and build more gates: back to back, a round's engine time went from 111 ms to 143. The largest part, a tenth, is still the search for trees of gates.

## The other examples
By `benchmarks/depth.py`, the median example has as many exchanges as before, and 2% fewer products. **The gain is in searches, sums and tournaments, and not in sorts or loops.**

| exchanges, and products in millions | before | after |
| --- | --- | --- |
| `detention` | 77; 433 | 52; 304 |
| `score` | 47; 424 | 40; 383 |
| `budget` | 25; 123 | 21; 127 |
| `packages` | 142; 285 | 130; 295 |
| `hhi_score` | 284; 3,254 | 267; 2,485 |
| `secret_winner` | 29; 356 | 31; 288 |
| `best_and_final` | 252; 767 | 266; 587 |
| `rate_index` | 65; 1,340 | 79; 846 |

The last three trade exchanges for products. We take that to be the widest gates at their true price, but did not count it apart.
