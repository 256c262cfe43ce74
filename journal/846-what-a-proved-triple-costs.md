# What a proved triple costs

## The problem
With two liars at 60 ms, a second round of `lane` makes 650M products, since it fills the stock. In a profile on a busy machine they took about 115 of the round's 240 CPU-seconds.
That is 25 ns for a product at one operator, of which the kernels are 4.7 and their floor 2.4. The rest is packets, wake-ups, allocation and signatures. All that follows the close took 11 s.

## What we tried
`namespaces.py no-loss --fault lying`, one run each.

| change | effect | kept |
| --- | --- | --- |
| Blocks start in batches of 20 ms of the link, and ahead of need a further thread wakes only for 16 more jobs | 229 to 214 s, side by side; heavy threads 57 to 48 s | yes |
| A heavy task that yields wakes no second thread | not measured alone | yes |
| A blamed verifier's answer has no proof judged again, unless the block is stuck | not measured alone | yes |
| Blamed operators get no proofs, and make none | none | no |
| No spare for a burst while triples need proofs | 185 to 89 s in the round that fills the stock, and nothing later | not yet |

**Leaving out the blamed** should have idled 22 of 42 links. Blame is for good, so a mended operator must be able to come back: the design did so once a block was long overdue.
On real processes it was called back within a second in every window. We did not find out why; workers that begin a window at different times may be the cause.
A true cheater could ask for everything anyway. The commit is "Make proved triples without the blamed, while the others suffice".

**The spare** is 500M products, once for each epoch of seeds. Without it, a third round with five times the bids and no warning used 392M products, and only 0.8M of them were
made after the agreement: the rehearsals follow the bids. Its results took 3.2 s, against 2.5 s the round before. We did not run that burst with the spare, nor one that comes wholly in the last
seconds, nor `capacity`, whose templates vary more. So the spare stays. Over a day's 144 rounds it is under 1% of the cost.

**Not tried:** dropping the proofs once two operators are blamed. The other five need not be honest for as long as blame lasts.
