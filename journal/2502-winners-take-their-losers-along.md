# Winners take their losers along

## The problem

At Nation's size the clearing is two thirds of the wait, and its bytes and its exchanges simply add ([2500](2500-where-nations-time-goes.md)). A bid opened 425 bits.
Most of them went into `smallest(2)`, which zeroed every empty slot first, and then compared three times in each meeting.

## What was built

1. **Zero afterwards.** Empty slots rank last whatever they hold. The engine lets them play as they are, and zeros the two places of the result. This serves every `smallest`.
2. **Only heads meet.** The runner-up came second in one of the winner's heats. So each winner carries one key for each stage, and a last heat finds the least of them. A pair's loser takes no gate.
3. **The planner chooses by price** between this and the plain tournament, and among numbers of stages. It finds each list's heats by dynamic programming.

## Counts

These are exact, from the plaintext backend, for eight streams at 60 ms. "Nation" is every eighth auction of `nation.py --seed 5`, with 1,248,299 rows. "Tidewater" is `generate.py --seed 5`.
All outcomes were equal, byte for byte.

| Nation, compiled for 1 Gbit/s | opened bits a row | products | exchanges, by stream |
| --- | --- | --- | --- |
| before | 425 | 412 | 35 to 40 |
| 1 to 3, with every stage after the senders' own tournament | 234 | 302 | 38 to 39 |
| the first stage beside that tournament's last, and limits of 4 and 8 on heats tried too | **218** | **259** | 35 to 38 |
| the same, with an exchange at 70% of its price | 203 | 206 | 42 to 44 |
| at 50% | 199 | 201 | 42 to 47 |
| at 200% | 220 | 312 | 34 to 35 |

| | before | now |
| --- | --- | --- |
| Nation, for 4 Gbit/s | 409 bits, 453 products, 26 to 29 exchanges | 242, 353, 27 to 34 |
| Tidewater, for 1 Gbit/s | 267, 396, 24 | 260, 391, 23 |
| Tidewater, for 10 Gbit/s | 374, 649, 20 | 371, 645, 19 |

Tidewater keeps the plain tournament, so its rows show what step 1 gains by itself. Steps 1 and 2 were not counted apart for Nation.

The target of 200 bits is missed. It can be had, but 19 bits are worth 40 ms on the lent lines, and the nine exchanges that they cost are worth 300.

`explain` forecasts 298M products and 37 exchanges for that shard, against 323M and 38. For 4 Gbit/s it says 528M and 23, against 440M and 34: its made-up auctions have few senders.

## What it changed elsewhere

The plain tournament became up to six exchanges shallower, since keys no longer wait for their flags. In the test of rules with passes, 16 of 48 programs gained and none lost.
That test also counts how often shared comparisons beat a control program. The control's constant key used to be zeroed under a secret flag, which made it dearer for no good reason.
Now 25 programs differ from it, where 39 did, and in two the control is quicker by a layer in each pass. Pricing the plain tournament on unzeroed rows did not mend those two, and made a third slower.

## Not built

- **A runner-up with a name**, as `freight` has. Its ties need each loser's side of the winner as a secret bit, and every loser must carry its whole row. `freight` also shares comparisons among its passes, and so takes another path.
- **One opening of a ⊕ b** for both the comparison and the choice. It needs a new template, and would save about a tenth.

## Clearing before the close: an option that lost

A summary that is made before the close is undone by any later bid, amendment or terms beneath it. It needs about 1.5 s from a sheet to the log. These figures come from the design study, which played Nation's bids.

| the last seconds | new bids | auctions touched | rows left, at best |
| --- | --- | --- | --- |
| 0.5 | 1.4% | 80% | 11% |
| 1.5 | 6.8% | 99% | 36% |
| 4 | 15.6% | 99.9% | 60% |

Shortlists of the best four of 32 senders leave 35% of the rows, but 49% of the bits, and take 2.7 times the work in all. A stored tournament of neighbours would gain 0.5 s at most over the design above.
Either needs a new entry in the log, masks of its own and a second planner, and gains nothing if most bids change in the last seconds.
