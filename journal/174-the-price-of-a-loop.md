# The price of a loop

**The problem.** The budget for an auction counted 1 KiB for each turn of a loop, and no time at all. An independent attack ran one auction of 10,240 bids
through a plain `for` at 60 ms. Each operator held 9 GiB under a budget of 1. Under a loop over pairs, one carrier took a round from 4 s to 175.

**Where the bytes went.** We took wide gates for the whole cause, at 3.7 billion products for 1,024 bids. The engine's own count was 327 million.
The rest was the pool: it prepared that much for each of eight streams, though one auction uses one. Now a few auctions take the first streams, and only those are prepared for.

**Narrow gates in long loops.** A layer takes 1,536 gates of each template, and that loop has one lane. So a turn takes 320,000 products and 3 exchanges on wide gates,
or about 8,400 products and 5.5 exchanges on narrow ones.

| option | why not |
| --- | --- |
| narrow gates in every loop with few lanes | Short loops would take nearly twice as long, to save a few megabytes |
| narrow after a fixed number of turns | Turns differ too much in their cost: a division is tens of comparisons |
| **narrow once a batch's loops have spent 2^27 products on wide gates** | Chosen. It bounds the waste whatever the body is |

On real processes at 60 ms and 1 Gbit/s, on a busy machine, one run each (the old binary was a release build, the new one an optimised debug build):

| | | sent, MiB | held, MiB | exchanges | wait, s |
| --- | --- | --- | --- | --- | --- |
| that loop, 1,024 bids | before | 2,147 | 843 | 3,073 | 101 |
| | after | 175 | 186 | 4,531 | 145 |
| `dock_slots`, 400 auctions | before | 869 | 906 | 718 | 27.4 |
| | after | 633 | 754 | 718 | 24.8 |

**So a long loop is slower than it was.** We pay that for a bound on what it sends and keeps. A rule that cares for its wait should use a tree, and not `for`.

**Pricing time.** A dry run on made-up bids is no bound: a bidder chooses the public values that steer a loop. So the price comes from the program alone.
The footprint already bounded each statement's lanes and each loop's turns. Each statement now gets the layers and ANDs of the engine's own gadget, built once on two lanes.
The motion still carries one number, the most bids in an auction, so the ledger did not change.

The largest auction that 600 s admit at 60 ms, and the time that the engine's counts for it come to:

| loop | bids | s |
| --- | --- | --- |
| compare and subtract | 3,290 | 511 |
| divide | 493 | 516 |
| add, compare and open | 1,519 | 447 |
| all pairs | 36 | 168 |

- A loop over each sender's own bids was at first priced as if one sender had them all: only 2,819 bids were admitted, though no sender has over 256. A group by sender is now bounded by the slots.
- Exchanges outside loops are left out of the budget. Priced on narrow gates, `market` has up to 2,929 in its largest auction, where a dry run counts 192. No bidder can add many.
- Following loops within loops whose lists all grow takes exponential time. The analysis now gives up, and such a rule has no bound.

**A whole round only gets a warning.** Quotas are not pooled. For Tidewater's busiest carriers to fit the defaults, they must add up to tens of millions of bids,
and refusing by that sum would refuse Tidewater. `admit`, `limit`, `schedule` and `circuits` say how long that round would take. The default for one auction is
never under 60 s, so that a trial with short windows keeps its slots.

`bulkhead run` has no admission: it plays its workload whatever that costs.
