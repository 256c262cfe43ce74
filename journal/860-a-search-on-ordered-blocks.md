# A search on ordered blocks

## The problem
At 60 ms, `capacity` and `market` waited 9 s for about 220 exchanges. A trace of one batch put 159 of them in `key_reaching`: eleven steps of three bits. Wider digits
were too dear, since every trial adds up every row.

All figures are exact counts by the engine's `cost` example, for 2,000 auctions of 200 bids on average at 60 ms and 1 Gbit/s, unless they say otherwise. Products and opened bits
are for one bid, and exchanges are those of the slowest of eight batches.

## What we built
- **Ordered blocks.** Every two rows of a block of eight are compared once. A block's total below any threshold is then an XOR, and a trial adds an eighth of the numbers.
  The first digit is found without blocks, while they are put in order.
- **Larger blocks for the longest lists.** The longest list of a round has about 2,850 rows, and sets the depth of every sum. The lists above 864 rows hold about an eighth of the bids.
  They are cut into 108 blocks however long they are, so each step's sums take four layers and not six.
- **Clamped digits.** A row that has left the digits found so far counts as digit 0 or 15 from then on. So no balance is carried along, no flag says "below", and amounts
  are never masked again. One search serves with and without blocks. A step takes eight layers: clamp, spread, four of counters, and two for the sign.
- **The template `spread`** takes a digit's own bits and a number, and gives the number under every product of those bits. We had planned to use `outer` on 15 flags, which opens 26 bits
  a row after 22 for making the flags, and a layer later. `spread` opens 19. `outer` remains for ordering the blocks, where a row's amount goes under seven unrelated flags.
- **The template `counter`.** A 7:3 counter was the symmetric gate of seven bits, with 120 products. In a better basis it has six inputs and 30 products. And a list's first counter can
  take in the running sum's next bit, so that the last layer divides by four and not by two. Every sum gains from both.
- **Adders for operands that ripple.** A subtraction after `running_totals` waited for the last bit, and then took five layers. A prefix network that follows the arrival times takes two.
- A late `wanted`, as in `market`, joins the sums after the counters. A key's constant top bits take no steps.

| `capacity` | exchanges | products | opened bits |
| --- | --- | --- | --- |
| before | 219 | 2,600 | 2,993 |
| clamped digits, `spread`, `counter` and the new adders; 11 steps, no blocks | 182 | 2,784 | 2,284 |
| the same with blocks | 159 | 2,882 | 1,885 |
| the same in 16 steps | 199 | 2,303 | 1,903 |
| the same in 8 steps | 140 | 3,681 | 2,054 |
| 8 steps, an exchange at twice the price, without the new adders | 138 | 4,216 | 2,303 |
| the same with them | 135 | 4,104 | 2,136 |
| 8 steps, clamping in two layers | 141 | 3,753 | 2,068 |
| **as it stands**, with [the work on finalists](862-tournaments-that-overlap.md) | **132** | **4,115** | **2,184** |

The first four changes were built together, and we did not count them apart. That row also prices a search's exchange at par, where the old code halved it.

## The search's own flags
`split_reaching` gives each row with whether it is below or at the key. It is written with plain comparisons. The engine knows them by their wires, so a rule that
compares the searched keys with the result by hand gains too. They then read one digit in place of the whole key.

We had predicted that this would save 15 exchanges. **That was wrong.** The result's high digits are known long before its last, and a comparison already follows the times at which its
bits arrive: in `market`'s trace it ends two layers after the search. So the flags save work, and one exchange at most. Neither rule gains as it is written: `capacity` compares with
`min(covered_at, reserve)`, and `market` searches two lists joined and compares each apart.

## Timed
Real processes on a very busy machine, `capacity` with two dead: 7.7 s in a first round and 6.8 in the second, and all 4,000 results agreed with the oracle. 5a4d5fe7 took 9.5 and 8.7 s, in shorter windows
and under less load. On a quiet machine with two lying, one run of a version with 138 exchanges took 6.0 s.

In a traced round of `market` (7.7 s, all results right), most exchanges took 31 to 50 ms. The six that compare the blocks' keys took 113 to 220, and the three that compare every price with the result 93 to 149.

## What is left
72 of `capacity`'s exchanges are the search, and 60 follow it: 5 for the margin and its comparisons, 22 for running totals and what is taken from them, 11 for each offer's share, 17 for the minimum, and the outputs.

On paper, and not built:
- Running totals on two levels would save about 3 layers, for 150 products.
- A minimum whose high bits do not wait for its low ones would save 2.
- Two plain steps while the blocks are ordered would save 3, for 200 opened bits.
- Blocks of four save as much in ordering as they add to the sums.
- Pivots taken from the keys would need only log n bits. But each costs a whole comparison for every row, and a bound on their number must hold for any bids.
