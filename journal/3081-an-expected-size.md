# An expected size

## The problem
Before a first round no worker knows how many bids will come. It makes triples as the bids arrive, with a wide margin, and on the cores that take those bids. In one shard it made 604 million products and used 338 million.

## What was built
`admin deploy --expect-bids N` and `admin expect` state the bids of a mean auction. It is a motion of its own, since vouchers hash the program, which therefore cannot gain a field.
The pool rehearses that size at once. It ignores the number once a real round has had two thirds of it.

Made-up lists were too even, so they chose other gates than real ones. They now vary as a market's do, also for the spare that covers a burst. This is the share of a real round's need that 1.25 times the estimate lacked:

| lists | `capacity`, `market` | `lane` |
| --- | --- | --- |
| nearly even | 8 to 11% | 25 to 49% |
| **as in a market** | 0 to 5% | 0 to 21% |

## What it gains
In [three timed runs of a shard](3080-first-entrants-hold-their-places.md#times), a first round made 525 million products for 343 million used. Without, it made 556 to 566 million for 330 to 337. Neither made any after the close.
The second round made 498 to 515 million, where it had made 472 to 496. So two rounds together cost about the same, and the gain is that the work starts before the bids come.
Each whole run took 7 to 13 s longer by the clock, outside the waits for results. The cause was not found.

## What a triple costs
On Zen 5 a product takes 1.3 to 1.4 ns to prove and 0.9 to 1.2 ns to answer, and about 5 ns in all. Karatsuba's method and fused halving would save at most 8% of the kernels, by an estimate, and were not built.
A price for products that follows the line would save about 3% of the processor time, and undo the gain in depth. **So a bid's triples cost what they did.** Region's targets, half the processor time and 2.5 s on one core, were not measured with these changes.
