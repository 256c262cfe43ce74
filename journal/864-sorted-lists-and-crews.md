# Two designs that lost: lists that their senders sort, and proofs by a crew

Both were tried as prototypes against 5a4d5fe7, and neither is in the product.

## Lists that their senders sort
If a sender's rows come in the order of their keys, `filter(..).min_by(key)` is `filter(..).first()`. The operators compare neighbouring rows, and a sender whose list is out of order has no bids.

| `lane`, counted | exchanges | products a bid | opened bits a bid |
| --- | --- | --- | --- |
| at 5a4d5fe7 | 31 | 399 | 243 |
| rewritten for sorted lists | 24 | 370 | 229 |
| the same, without checking the order | | 232 | 151 |
| as written, with [tournaments that overlap](862-tournaments-that-overlap.md) | 24 | 413 | 277 |

The check cannot be left out: a carrier could then charge more when the shipper's secret limit is laxer, which no honest bid can. And slots are public, so amending one would reveal its
rank. The whole list would have to become one bid with one version. That changes how people bid, and the engine now reaches the same depth without it.

## One proof by a crew of five
With faulty operators, each operator proves its products to the others. Instead, five could add up their parts under pairwise masks, run the proof once, and certify the correction.

| a product: ns, bits | today | crews, predicted |
| --- | --- | --- |
| healthy | 0.7, 6 | 1.3, 1.4 |
| two dead | 3.9, 4 | 2.4, 2.3 |
| two lying | 4.3, 6 | 2.9, 3.4 |
| while they spoil every crew | 4.3, 6 | 6, 8 |

Without a network, the prototype took 1.7 to 1.8 ns. But two cheaters are in 14 of a relay's 15 crews, and choose when to spoil them, so budgets would still have to allow for today's cost.
A model also found seven mistakes that each leak triples, and the prototype had made five: a crew with a repeated member, ends sent before transcripts are compared, a transcript named
by too short a hash, sums that are too short, and a nonce used twice after a restart. The other two are keys that omit the crew, and today's sharing of zero in place of pairwise masks.
That is a small gain against two cheaters, for seven ways to leak a bid.
