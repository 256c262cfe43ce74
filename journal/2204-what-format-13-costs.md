# What format 13 costs

Format 13 was made for right answers, not for speed. The question was whether it costs any. Every result was right in every run.

## Region, posted, with two liars

4760f03e and 8b4a76ac ran alternately on 32 cores, as release builds. The workload is `nation.py --seed 110421 --scale 0.1`, shortened to a window of 60 s.

```sh
bulkhead-lab run examples/lane.bh w --out o --posted --window 60 --rtt-ms 60 --mbit 10000 --choose-versions --follow miles --fault lie:0 --fault lie:4
```

| runs 1, 2 and 3 | 4760f03e | 8b4a76ac |
| --- | --- | --- |
| time spent waiting for the host, s | 8, 3, 467 | 3, 10, 569 |
| bids saved, of 1,001,583 | all, all, all | all, all, **987,682** |
| results, p99, ms | 1,915, 1,841, 23,233 | 1,992, 1,872, 2,574 |
| receipts, p99, ms | 433, 370, 7,889 | 374, 372, 5,255 |
| CPU, s | 553, 494, 589 | 514, 498, 561 |
| sent by the busiest, MB | 1,014, 1,009, 1,057 | 1,068, 1,019, 1,065 |

The two quiet runs show no change. The host starved both third runs, and the new one then left 13,901 bids unsaved that were due 250 to 758 ms before the close.
The old one saved them all, and gave its results late. One run cannot say whether that is a difference between the two. Two quiet runs are also too few for a ratio.

## The demo

| `bulkhead demo` | 4760f03e | format 13 |
| --- | --- | --- |
| in those three runs: results, p99, ms | 413, 440, 542 | **1,049, 1,383**, 572 |
| CPU, s | 28.4, 28.1, 33.6 | **49.0, 66.5**, 36.7 |
| sent by the busiest, MiB | 173, 155, 150 | 245, 379, 158 |
| ten more alternating runs, median and range: results, p99, ms | 396 (336 to 585) | 369 (317 to 526) |
| CPU, s | 33.1 (28.2 to 45.9) | 32.0 (28.3 to 35.0) |
| sent by the busiest, MiB | 209 (154 to 743) | 191 (153 to 348) |

The ten runs were of 5ccf960e, on another machine of 32 cores, with the tests' optimised builds. They do not repeat the slowdown, so it is neither confirmed nor explained.
They do show that the bytes of one workload vary twofold to fivefold in both releases, and that the wait and the CPU rise with them. What those bytes are is not known.

## What those bytes were
**They were triples that nobody used.** A busy machine never showed it: eleven runs there sent 149 to 164 MiB. On a quiet one the workers' logs did. A round needs about 55 million products, and made up to 384 million.

The demo's bids all come within a second or two, and dry runs are a second apart. So the last forecast was often of a few bids, and at the close it was scaled up to all of them. But a few bids take far more products each
than many, since every layer takes whole groups. The surplus was then made beside the clearing. Where that held up an operator for 50 ms, the others gave up the fast path and proved their triples too.

Now a forecast that the bids have outgrown by half is made again at the close, while the log agrees. Each row is nine runs on 32 quiet cores. The first two alternated, and so did the last two.

| | sent by the busiest, MiB | products made, millions | results, p99, ms |
| --- | --- | --- | --- |
| 4760f03e | 163 to 367, median 197 | 70 to 188 | 394 to 1,421, median 458 |
| ad9204ca | 158 to 465, median 242 | 83 to 384, in eight runs | 422 to 867, median 518 |
| 4760f03e, with much time stolen | 147 to 299, median 154 | 54 to 201 | 418 to 1,611, median 590 |
| with the mend, df9dd56e | **149 to 186**, median 150 | **55 to 57** | 436 to 828, median 460 |

The two runs above 150 MiB gave up the fast path, and took 769 and 828 ms. Why an operator was late in those is not known. No test guards the mend.
So format 13 had not slowed the demo: both releases drew from the same lottery.
