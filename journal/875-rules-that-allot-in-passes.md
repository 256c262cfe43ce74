# Rules that allot in passes

## The problem

`fleet` and `freight` should clear in 5 s at 60 ms and 1 Gbit/s. They took 165 and 175 exchanges, which alone are 5 s. In each of six passes they compared the same
prices again, rippled through all eleven bits of each carrier's count, and spent a layer on each `&&` between.

## What was built

- **Rankings** (`machine::ranking`). The first `min_by`, `max_by` or `smallest` of a series compares all pairs of a heat by the keys that stay the same. Each pass then takes
  one AND for a pair, and two layers to see who is unbeaten. Value numbering finds the series, and a column's lineage shows at run time that the keys really are the same.
- **Leaps** (`machine::counts`) give two bits of a count of flags in one layer.
- **Chains of conditions** (`Circuit::both`) are multiplied out, so that an AND shares the layer of its later operand.
- **Comparing with `Some(x)`** no longer blanks the other optional first.

## Counted

2,000 auctions and about 400,000 bids. Each cell has exchanges, and millions of products and of opened bits. The last column also has the rebuilt tournaments and
prices, and `none_or_one` in place of groups of seven.

| | before | the first three changes | all four | in the end |
| --- | --- | --- | --- | --- |
| `fleet`, 40 carriers | 165, 320, 210 | 127, 436, 182 | 121, 436, 182 | 126, 363, 185 |
| `freight`, 40 carriers | 175, 833, 459 | 115, 821, 429 | 109, 801, 430 | 110, 655, 416 |
| `freight`, 200 carriers | 221, 1,780, 1,326 | 188, 1,300, 833 | 182, 1,300, 833 | 189, 1,146, 839 |

The first three were not counted apart. In that column and the last, all three workloads gave the interpreter's results in a rehearsal.

## Measured

One run of `freight` with 40 carriers, two operators dead and a window of 30 s, at a load average over 100: **8.6 s**, and every result agreed with `eval`.
Of 8.3 s after the agreement, hops were 3.3 s and the engine's own work 0.8 s. The pool had 567M of 795M products ready, and waiting for the rest took about 2.5 s.
The remainder was sending and computing on shares, most of it in the first 21 exchanges. So the target is not met.

## Considered on paper

| option | against it |
| --- | --- |
| short ranks, compared in each pass | it needs the same pairs once, and then still a tournament in each pass |
| sort once, and take the first flag | 21 steps of a network, and each pass must move its flags through a secret order and back |
| all pairs of 200 carriers | 40M comparisons |

## What is left

- The prices make `fleet` take two stages in each pass and not one heat, since they count a product as one and a half opened bits. That costs it about 3 exchanges a pass.
- The pool's last forecast before the close was too low in that run.
- A round with groups still computes on one thread, and merges in a loop that is not unrolled share nothing.
- Forecasts for groups scale up from eight auctions, and are too high: 325 exchanges for `freight`, and 380 before these changes.
