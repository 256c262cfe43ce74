# What an input bit costs

## The problem

Authors write `u32` from habit, and nothing told them what a narrower type would save.

## Options

| option | verdict |
| --- | --- |
| compile again with other types | Not built. A field's type is often an alias, or follows from a `claimed` sum, so no edit of the source is always right |
| read it off the `Price` | Not built. That is a bound on narrow gates |
| estimate again, with one field's top bits as constant zeros | Built. The sample and its scale stay the same, so the difference is the field's |
| the same for all fields of one width | Added. At 60 ms a bit of `lane`'s `transit` costs 0.81M products and one of `max_transit` none, but a bit of both 2.61M |

Each is tried at three quarters and at half of its width. Twelve are tried at most, four at once.

## Against really narrowing `lane`

Millions saved in 2,000 auctions of 200 bids: what `explain` said, and then the difference between its estimates for the two sources.

| | products, 1 ms | opened bits, 1 ms | products, 60 ms | opened bits, 60 ms |
| --- | --- | --- | --- | --- |
| prices in `u20` | 17.2, 16.3 | 34.4, 32.7 | 38.7, 50.1 | 37.1, 32.4 |
| both times in `u4` | 3.3, 3.3 | 6.6, 6.6 | 10.4, 10.4 | 4.6, 4.6 |
| `transit` in `u4` | 1.9, 1.9 | 3.8, 3.8 | 3.2, 3.2 | 1.1, 1.1 |

A width that was tried came out exactly. One in between was up to 23% off, since wide gates change their form in steps.
In a debug build on a busy machine, `explain` took 0.1 s for `lane`, 2.2 s for the slowest example, and 4.8 s for the slowest of the tests' loops.
