# Tournaments that overlap

## The problem
`lane` took 31 exchanges. Lower prices for products bring it to 24, but for 1,007 products a bid in place of 399, and products are the largest cost of a round with two liars.
A trace showed five stages of five layers each: three for each carrier's best quote, and two for the best two carriers. Comparing with the reserve and the outputs came after them.

Figures are exact counts by the `cost` example, for 2,000 auctions at 60 ms and 1 Gbit/s.

## What we built
1. **Heats are placed in classes.** Every entrant paid for the gate that counts the rivals of the largest heat, though most heats have two or three. Now the few large heats have their
   own gates, and can afford to hurry.
2. **Work on finalists.** The reserve is compared with every row of the last heat while that is played, and the result moves with the row. The engine does this for any comparison or choice
   that reads one place of a tournament, so the rule stays as a shipper can check it ([183](183-one-price-for-a-product.md)).
3. **Early winners.** Only a few carriers in an auction have lists that need the third stage. The other lists finish in two, and their winners play the next tournament's first heats meanwhile.
   A heat takes neighbours only, so ties fall as before. One last heat of up to 50 then takes the late winners too. They have no second row, so that is not compared.

| | exchanges | products a bid | opened bits a bid |
| --- | --- | --- | --- |
| before | 31 | 399 | 243 |
| 1, with coarse classes, where the planner takes two large stages for the first tournament | 28 | 374 | 318 |
| the same and 2 | 26 | 388 | 327 |
| 1 with fine classes, and 2 | 28 | 362 | 247 |
| the same and 3, but with two stages after the early heats | 28 | 354 | 242 |
| the same, with one stage | 25 | 407 | 277 |
| **the same, counting "exactly one" of 49 in two layers** | **24** | **413** | **277** |

| auctions | before | now |
| --- | --- | --- |
| 20 | 23; 1,166; 321 | 19; 1,224; 502 |
| 200 | 23; 1,197; 308 | 19; 1,024; 395 |
| 1,000 | 27; 732; 311 | 21; 582; 408 |
| 1,600 | 31; 411; 242 | 24; 419; 277 |
| 2,400 | 31; 401; 243 | 24; 411; 276 |
| 5,000 | 35; 315; 224 | 30; 292; 238 |
| 10,000 | 45; 227; 202 | 41; 222; 217 |

## What went wrong
- Early heats alone saved nothing. The planner priced three comparisons for every meeting, and so kept two stages after them.
- The three comparisons of a meeting were built apart, and the two with fewer lanes hurried in vain. They now go through one gadget.
- Near 400,000 bids, some batches took a stage more than others. We first made exchanges cheaper in the first tournament, which made it worse. Now a late winner is charged for the meetings that
  it adds, and the stage after early heats pays half as much again for an exchange. Each batch still plans its own tournaments.
- A dearer exchange gave *more* exchanges, since the work on finalists was priced in a hurried form that it does not take, and then refused.

## Timed
**No real run has shown the gain yet.** With two dead, on a machine with two to five times more work than cores, rounds took 1.51 to 1.86 s, and those of 5a4d5fe7 took 1.51 and 1.57 under less load.
Most exchanges took 32 to 41 ms, and the first five up to 53. On a quiet machine with two lying, one run of a version with 26 exchanges took 1.45 s, as before. Fewer layers leave less waiting to hide the
same bytes behind, and there are 14% more of those. We did not find out whether that is the cause.

## Not built
- Early heats across late rows would need each row's place in its key, and a comparison of 39 bits does not fit three cheap layers.
- Blanking absent rows after `smallest` only moves that layer to the end.
