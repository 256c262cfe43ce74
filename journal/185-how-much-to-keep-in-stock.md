# How much to keep in stock

With [a stock](184-a-stock-that-outlives-the-window.md), a product that is made too early is no longer wasted. So a worker can afford to be ready for a burst.
The level decides nothing but time, and each worker picks its own.

## The level
First comes what this window is expected to need, as [before](127-a-pool-for-each-template.md): the last window's need, and rehearsals on the bids so far, on zeros.
A prototype dropped the rehearsals. We kept them, since they prepare a first window, and a burst that is larger or of another kind than the one expected.

Then, while the link has time, comes a spare for five times the usual bids, in the usual auctions or in five times as many. That is the engine's estimate and no multiple of the
usual need, because longer lists take other templates. "Usual" is the smaller of the last two windows, so that one burst does not call for twenty-five times. The spare is
capped at half of the products' memory and at 2^31, and none of it is made from the close until the publication.

Two things that were harmless with a small pool needed a rule:
- A worker joins in whatever three peers make. Peers with more memory could thus fill its own, so until the streams run it now stops at its share.
- A restarted worker hears that its peers have five windows' worth, and used to make all that it heard of at once. It now catches up at the usual pace, and once the streams
  run it makes only what they need.

## Measured
Real processes on one busy machine, 60 ms and 1 Gbit/s, one run each. The figures are one honest operator's, from one round's end to the next, and its bytes
include intake, results and proofs. The bids were sent in the first three quarters of each window. Waits on that machine meant little, so we give none.

| `lane`, two lying, windows of 25 s | products used | made ahead | made after the agreement | MB sent |
| --- | --- | --- | --- | --- |
| first round | 156M | 396M | 0.8M | 379 |
| second, which fills the stock | 155M | 629M | 0 | 560 |
| third | 155M | 168M | 0 | 198 |
| fourth | 155M | 175M | 0 | 204 |
| fifth, with 5 times the bids | 361M | 309M | 0 | 398 |

A normal round was about 730 MB before. The stock stood at 880M products, which is 220 MB of memory with what is kept for laggards. The burst's bids came in
time for the rehearsals to see them, so this run does not show a burst that is wholly unannounced.

With two dead and windows of 20 s, the rounds took 256, 398, 155 and 148 MB. A fifth with 5 times the auctions used 438M products, made none after the agreement, and
took 303 MB. Its bids came early too. The largest operator's memory peaked at 1.2 GiB in both runs.

| `capacity`, healthy, windows of 45 s | products used | made ahead | made after the agreement | MB sent |
| --- | --- | --- | --- | --- |
| first round | 1,034M | 1,699M | 0 | 1,765 |
| second | 1,028M | 2,332M | 0 | 2,244 |
| third | 1,028M | 1,425M | 0 | 1,562 |
| fourth | 1,041M | 1,123M | 0 | 1,335 |
| fifth | 1,028M | 1,134M | 0 | 1,343 |

Its stock stood at 3,190M, so the cap holds it to three normal rounds.

**We hoped for 30 MB for a round of 20 auctions of `capacity`, and missed that by far.** With two lying, five rounds took 376, 36, 114, 153 and 132 MB, and each made
products after the agreement, since clearing took up most of its 10 s window. A stock cannot help: `explain` puts what those circuits take at 126 MB. So few
lanes leave most of each group of 1,536 gates empty, and the cost model does not count that. It is the circuits that must change.

## What it costs
The stock is filled once for each epoch of seeds, which is a day, and again after new circuits or when three votes miss the log. A deployment whose windows
close faster than they are computed founds a stock in every one, as if there were none.

300 drawn simulations (seeds from 3,600,000, of which 140 changed the circuits in mid-run) passed with the ledger of masks on, and in 299 a stock was continued.
