# An excerpt that was overtaken

## The problem
After [one answer from each operator](226-one-answer-from-each-operator.md) had passed every test, we timed the usual round against bcf2bd5, at 60 ms with two operators lying.
Three rounds of eight on separate machines took 2.3 to 2.6 s in place of 1.6. So did two of three alternating runs on a quiet 32-core machine. The operators published on time.
The gap was 0.85 s, which is a bidder's wait for its senders and one round trip.

## The cause
A long excerpt is sent only once. A bidder repeats its question while it waits, to all operators at the same moment. If that falls just as they report, there are two ways to lose the excerpt:

- The answer to the repetition, which has none, overtakes the report that is still being put together. The gateway ends the watch, and drops the excerpt when it comes.
- It comes just behind, and takes the place of the first answer in the bidder's room for one unread answer.

The bidder's third sender may be a silent cheater, and it then waits for that one. With 40 carriers, one is often unlucky, and the p99 is the slowest carrier's.
We found both by reading, and mended both at once. So we do not know which mattered. The simulator showed neither, since work takes no time there.

## The options
Each row is four rounds on each of two sets of eight VMs, 60 ms apart, with two lying. The figures are the p99 waits in seconds, first rounds first.

| | set A | set B | rounds with pages asked for |
| --- | --- | --- | --- |
| bcf2bd5 | 1.76, 1.65, 1.63, 1.60 | 1.69, 1.56, 1.70, 1.59 | |
| before the mend | 1.77, **2.55**, 1.68, 1.62 | 1.73, **2.52**, **2.33**, 1.56 | |
| ask for pages as soon as one sender has answered without the excerpt | 1.88, 1.96, 1.91, 1.96 | 1.62, 1.68, 1.59, 1.59 | 6 of 8 |
| **lose no excerpt** (296c7cc) | 1.85, 1.65, 1.67, 1.71 | 1.58, 1.49, 1.48, 1.50 | none |

The first mend showed that excerpts really were being lost. But it only hid the loss, and let a cheater make bidders fetch pages, which a test rightly forbids. We dropped it.
Now a shard does not answer a watch that a report in the making will answer, and a bidder has room for two answers for each shard.

Four more alternating runs on a quiet 32-core machine, with two lying, took 1.38 to 1.41 s with the mend, and 1.40 to 1.46 s at bcf2bd5. Both used 172 CPU-seconds.
The busiest operator sent 372 to 401 MB, against 366 to 386.

## What is not shown
The only test is of the shard's bookkeeping. No test stages either race, so the evidence for the mend is the table.
