# Forecasting a market's busiest auction

## The problem
`explain` gave too few exchanges: 4 to 10% for the main rules, a quarter for sorts, and nine tenths for a loop. Its sample's busiest auction had three times the mean, or just the mean under a loop. A real round's has 14 times.
Its made-up parameters also had three bits, so a product with one looked cheap.

## What we chose
`explain` now runs a whole batch of log-normal sizes, with the round's busiest auction in it. Unless the rule has a loop, one auction has the widest parameters.

| exchanges for 2,000 auctions of 200 | counted | old estimate | new |
| --- | --- | --- | --- |
| `lane` | 24 | 23 | 24 |
| `capacity` | 132 | 122 | 128 |
| `market` | 131 | 119 | 131 |
| `detention` | 126 | 52 | 125, all from the parameters |
| `standings`, with the old sort | 569 | 397 | 608 |
| `dock_slots`, with the old sort | 16,059 | 1,557 | 15,749 |

These were counted before made-up bidders came to share out their slots, and before groups got a larger sample.

The pool and `admin` keep the old sample. The pool's should be cheap, and the largest round that `admin` checks has auctions of one size.

## What failed, and what is left
- With groups the new sample was worse: 1,234 exchanges for `volume_rebate`, which takes 177. They do not take it.
- In 20 auctions of 20 bids, `lane` is now put at 14 and was at 16. That draw takes 17.
- `score` is put at 47 and takes 70. We take that to be its work under a released winner, which made-up bids may not reach.
- A sample that has to be thinned is still rough: 572 for the 918 of `dock_doors`, and 1,557 for the 1,092 of `backhaul`.
