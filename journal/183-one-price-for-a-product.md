# One price for a product

## The problem
[Journal 127](127-a-pool-for-each-template.md) priced a ready product at an eighth of an opened bit, since it costs nothing after the close. So
`lane` spent 479 million of them to get down to 22 exchanges, and one operator sent about 730 MB a round. On links that lose packets, bytes cost more than
depth. And there were two sets of circuits, for a full pool and for an empty one, between which the operators' own word in their seals had to choose.

## What we chose
| a product costs, in sixteenths of an opened bit | `lane`: exchanges | products | `capacity`: exchanges | products |
| --- | --- | --- | --- | --- |
| 2, as before when the pool was ready | 22 | 479M | 197 | 2,001M |
| 8, in a prototype | | 275M | | |
| **24, always** | 30 | 156M | 219 | 1,040M |

Two thirds of `lane`'s products bought eight exchanges. Those are 0.24 s of hops, but the wider gates also open more bits, and a model of the link put
the net gain at 0.14 s. The price is one constant, `PRODUCT_PRICE`.

With one price there is one plan. We deleted the second set of circuits, the figure in the seal, its median, the message that carried it to the desk, and the
planted bug in which a worker chose by its own pool. No operator's word picks a circuit any more.

The test for the [division that stopped every worker](173-circuits-that-stopped-every-worker.md) failed at the old price for an empty pool, so it keeps that price.

## The reserve as a bid: left out
`lane` compares the two best prices with the reserve after its tournament. Entered as the shipper's own bid, the reserve takes part in the tournament, and the
rule needs 28 exchanges in place of 30, with as many products (390 a bid against 391). That is 60 ms.

    let [best, rival] = offers.push({ carrier: None, price: terms.reserve, transit: 0 }).smallest(2, |offer| offer.price);
    let price = rival.map(|rival| rival.price).or(0);
    best.and_then(|best| best.carrier.map(|carrier| { carrier, price, transit: best.transit }))

We kept the old form. The new one has an offer with no carrier and a made-up transit, a price of 0 that can never be paid, and the rule "a bid at the reserve
wins" only as a consequence of how `smallest` breaks ties. A shipper should be able to check this rule against its contract. The saving belongs in the compiler.
