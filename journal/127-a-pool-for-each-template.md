# A pool for each template, and circuits for an empty one

Two sets of circuits have since given way to [one](183-one-price-for-a-product.md), and unused products [stay in stock](184-a-stock-that-outlives-the-window.md).

## The problem
A block of prepared products serves one template in one stream. `lane` uses about a dozen templates, and which ones depends on the lengths of
its lists. A stream that finds its pool dry waits one hop more when operators are faulty. And `lane`'s quick circuits take 480 million products,
which would be 2.9 s of the link if they had to be made after the close.

## Knowing what will be needed
| option | |
| --- | --- |
| Made-up auctions, scaled up, as before | Good for a total. It does not know the real lists, and so not which templates they take. Kept for gates of two inputs, and for later stages |
| Let a large template stand in for a smaller one | Which block a gate takes must follow from the log, not from a pool |
| Rehearse one stream's worth of the real auctions in the clear | Chosen. It takes about 25 ms for `lane`, at most once a second |

A rehearsal runs on zeros in place of shares. Peers see how many blocks we start, so that number must not depend on a share.

What any rehearsal used stays wanted, plus a quarter. We traced one operator in four full rounds of `lane`. In two no pool ran dry, and in two
one did. The price is waste: **an operator makes about twice the products that are used**, judging by its bytes, since the mix changes as the bids
come in. A small round wastes far more in proportion, because each template takes at least one block in each of eight streams. One with 400 bids
sent 54 MB. Starting later, when most bids are in, would save much of this, and would risk a late burst. We have not tried it.

Blocks that nobody waits for are started at half the link's declared rate, so that receipts do not queue behind them. We first meant to cap the blocks
in flight instead. But operators want slightly different blocks, and each one's cap would fill with those that too few others want.

## When the pool is not there
The circuits pick every mask, so all operators must choose alike. Each seal says how much of its signer's expected need is ready, and the
median of the five decides between two sets of prices. In one a product is an eighth of an opened bit, and in the other twice one.

We first meant to choose by the round's size alone, which needs nothing in the seals. But `capacity` at its normal size takes more products than
`lane` at five times, and has a whole window to make them in. Only the pool knows the difference.

| `lane`, counted | exchanges | products | time to send those |
| --- | --- | --- | --- |
| normal, circuits for a ready pool | 22 | 478M | 2.9 s |
| normal, circuits for an empty one | 30 | 154M | 0.9 s |
| 5 times the bids, for a ready pool | 30 | 971M | 5.8 s |
| 5 times the bids, for an empty one | 41 | 332M | 2.0 s |

The threshold of 55% comes from arithmetic on such counts, and was not timed. Two cheaters can move the median between honest figures, which
changes the time and nothing else.
