# An estimate that we can afford

**The problem.** `explain` ran eight made-up auctions and scaled up. For a loop it said 12 MB where 2,218 MiB were sent, and a third of the exchanges.
On two nested loops it printed nothing for minutes, and on triples it ran out of memory.

**What it does now.** The [price](174-the-price-of-a-loop.md) says beforehand what a dry run would take. We halve the bids until that is half a second, run it, and scale
each count as the price grows. So the engine gives the constant, and the price gives the growth. Two sample sizes and a fitted curve would have needed a guess at the curve.
Bytes are counted in whole groups. A rule with loops is tried with a real batch's lanes, since they choose its gates. If no run is affordable, the price itself is printed, as a bound.

Estimated and counted, at 60 ms:

| loop | auctions × bids | exchanges | MB sent |
| --- | --- | --- | --- |
| compare and subtract | 1 × 6,000 | 33,002 for 31,910 | 177 for 189 |
| all pairs | 1 × 56 | 19,797 for 15,146 | 147 for 141 |
| all pairs | 2,000 × 24 | 3,251 for 2,525 | 1,235 for 1,078 |

**What failed.**
- We trusted the price to bound the dry run. Twenty searches with `key_reaching` took 22.7 s all the same, since wide gadgets build far more gates than narrow ones.
  A dry run is now also given up after 2.5 million gates.
- Memory from the price was up to 28 times too high, for a loop that opens a value in each turn and so never lets gates pile up. The dry run now reports the most gates that waited.
  With a sixth of the footprint for the rows, 18 cases are within a factor of two of what the engine allocates. That sixth was fitted to those rules.
- Three nested loops in the clear were forecast at 0.24 s, as they have no exchange. Turns now count.

**A surprise.** The old estimate knew nothing of batches. A rule that compares every bid with every other fills many, and a stream runs them one after another.
For 2,000 auctions of 200 bids, `netting` went from 31 exchanges to 386, and `best_and_final` from 38 to 217. We did not run rounds of that size to confirm them.
