# One strategy for a shard, by its size

## The problem
Each batch chose its own width of digit, from its own lists. In one timed round the streams took from 156 to 202 exchanges, and the slowest set the wait. And the quick forms of
[the search](860-a-search-on-ordered-blocks.md) take more products, which a national market cannot afford.

## What we chose
`Engine::for_shard` takes the shard's auctions and agreed bids, rounds each to two leading bits, and makes up a typical batch. Every batch prices its steps for that one. The size picks
masks, so it is taken from the agreed table. The code that maps it to a strategy is under the circuits' hash like all the engine's. The size of the blocks of long lists, and the form of
each gadget, still follow a batch's own lists.

A search pays 2.1 times the usual price for an exchange in a typical batch of up to 60,000 rows, and half of it from 125,000. Beyond 168,000 rows it orders no blocks: with them, the largest
auction that 80 MiB admit took 84.

| `capacity`: exchanges, products, opened bits | before | now | the other side of the trade |
| --- | --- | --- | --- |
| 4,000 bids | 156; 6,801; 4,445 | 111; 6,794; 2,328 | |
| 400,000 | 219; 2,600; 2,993 | 132; 4,115; 2,184 | 165; 2,646; 1,895 |
| a million | 306; 1,648; 2,147 | 219; 1,757; 1,771 | 168; 2,569; 1,804 |
| two million | 534; 1,209; 1,642 | 485; 1,230; 1,644 | 231; 1,720; 1,763 |

| `market` | before | now |
| --- | --- | --- |
| 400,000 | 220; 2,725; 3,070 | 132; 4,102; 2,214 |
| a million | 293; 1,998; 2,352 | 211; 1,993; 1,826 |

So a million bids take 7 to 12% fewer bits on the link than before, with 0 to 7% more products. A price that fell only in proportion to the rows gave them 11 steps and 44% more products.
The other side is had by moving `ROWS_AT_PAR`, and for two million bids also `ORDERED_ROWS_MAX`.

## The pool
A dry run also rehearses the strategy for a quarter more bids, if that is another. The rounded sizes are a third apart at least, so those bids cannot pass over one.

That was not enough for a first round. In a real one, 2.2 billion products were made ahead for a need of 1.5, and yet 0.5 billion were made after the close. Half of the bids came in the last
three seconds, and until then the pool had prepared for five-bit digits. So five-bit digits are now kept for batches of up to 8,192 rows. And in a first window the pool of a rule with a search
makes spare for twice the bids so far, until the rush begins. Later windows start from what the last one took.

**That spare has not shown a gain.** Without it, a first round of `capacity` made 424 million products after the close. With it, one of `market` made 431, on a machine with three times more work than
cores. No layer of the stream that we traced took over 220 ms, so some of those may be margin that nothing waited for. If a quiet machine agrees, `Engine::usage_after_rush` should go. It has [since been removed](865-whether-the-gain-is-general.md).
