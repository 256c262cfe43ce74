# Division, finds and indices in fewer exchanges

## The problem

After [sums and searches](138-sums-and-searches-in-fewer-exchanges.md), the deepest examples were those that divide
(`rate_index`, `hhi_score`, `kmeans`) and the one that indexes by a secret in a loop (`dock_slots`).
Figures are exchanges at 60 ms, from `Engine::estimate` for 2,000 auctions with 200 bids each, or 40 where a party bids once.

## What we did

**Division** took a step for every bit of the type, also for the zeros at the top of `x as u64`: the first trial subtraction
made the remainder secret, and nothing folded after that. Now both operands lose their known zeros, and the remainder
is never longer than the divisor. A step finds up to five bits, by subtracting every multiple of the divisor at once.
It shares with the search how the width is chosen, and how the last trial that fits is picked.

| | before | ANDs of two inputs | wide gates |
| --- | --- | --- | --- |
| `rate_index` | 446 | 114 | 61 |
| `hhi_score` | 484 | 179 | 121 |
| `kmeans` | 357 | 164 | 128 |

On the default network `rate_index` also fell from 811M ANDs to 266M, and `hhi_score` from 657M to 467M. `kmeans` rose from
194M to 207M, for 167 exchanges in place of 354: it divides once in an auction, so wider digits pay even there.

**`any`, `all`, `first` and `last`** take groups of up to seven rows. Repeating a row changes none of them, so short groups
need no special case. In one test `any` took 5 exchanges where pairs took 10, and `last` 6 where they took 11.
With 7:3 counters this took `dock_slots` from 814 to 693, and `rebate` from 38 to 34.

**A secret index** halved its list with each bit. Where it pays, every row now compares its place with the index, and the
list is XORed up, which is local. `dock_slots` fell to 453. **A secret shift** takes two bits at a step; no example has one.

**`distance`** was `max - min`: two comparisons, two choices and then a subtraction. It is now both differences beside one comparison.

## What we left

These are estimates on paper, not measurements.

- **7:3 counters in a multiplier.** Its full adders already chain their sum bits, so a column of 16 takes 4 layers. Counters
  would save one, for many times the products.
- **Keeping sums in carry-save form between operations.** A wide adder is 2 or 3 layers, so that saves 1 or 2.
- **Shallower running totals.** They take a layer for each bit of the total, 19 of `capacity`'s 213.
- **Sorting by ranks,** for short lists. It would help `median`, and no list of hundreds. A network's steps gain from
  wide comparisons and choices as they are.

One thing went backwards. `hhi_score` took 106 and `kmeans` 122 before the same commit that brought 7:3 counters also priced a
division's steps by the wide gates' model. We did not look into which choice changed.
