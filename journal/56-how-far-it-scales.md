# How far it scales

But for the run at 100 times, every operator machine here is a VM of 2 cores and 8 GiB. The load came from VMs of 4 or 8 cores. Their speeds vary by up to two times, and
their tunnels take their own CPU. Each row is one run of `lane`, and in each every result was checked and right. The figures are in
[a table](56-scaling.csv), whose last three columns are for the median operator's machine. Where a run had two rounds, each row has half of its sheets and CPU. `benchmarks/scaling.py` at c6dd144a fits the model and draws the chart.

| target | |
| --- | --- |
| 75% of linear on 7, 28 and 112 machines | **Missed at 112.** Bids cleared a second: 77 to 85% at 28, and 51% at 112. Under a rush that overloads them, 68 to 73% and 17% |
| 100 times Tidewater in 30 s, and in 60 s with faults | Met, on 35 machines of 8 cores: 8.6 s, and 8.1 s with faults |
| about 1,000 workers | Met: 1,008 |

![Bids a second and CPU on 7, 28 and 112 machines](56-scaling.svg)

## The curve, under too much load
Each worker had its share of 100 times Tidewater on 16: 4,000 parties, and their rate of bids, for a fifth of the time (a window of 120 s).
The three sizes ran side by side. *Cleared* is the saved bids over the p99 from close to result. CPU and memory are the median machine's.

| machines | bids | saved | receipts, p99 | results, p99 | cleared a second | CPU-s (of which ours) | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7 (16722e4) | 517,141 | all | 65 ms | 1.8 s | 283,000 | 68 (23) | 429 |
| 28 | 2,068,249 | 99.99% | 869 ms | 2.5 s | 827,000 | 99 (33) | 473 |
| 112 | 8,274,123 | 92.3% | 8.4 s | 9.8 s | 780,000 | 131 (44) | 569 |
| 7 (3ff002a's change, on ff1575d) | the same | all | 51 ms | 1.7 s | 301,000 | not recorded | |
| 28 | | 99.85% | 716 ms | 2.6 s | 807,000 | | |
| 112 | | 96.9% | 8.1 s | 11.2 s | 716,000 | | |

The rest were refused as late. At 112 the machines were saturated through the rush, as were most of the 40 that made the load, and the slower
ones were still working it off ten seconds after the close. On another start, 28 VMs saved all of the same load and cleared it in 1.3 s.
These CPU figures are the VMs' own kernels'. Only the next runs were also measured from outside.

## The curve, under a load that all can bear (b497f12)
That told us where 112 machines break, and little about how they clear. So the same bids were played again with a window of 300 s, for two
rounds. This load was chosen after the first had failed, and the code is later too. Every bid was saved.

| machines | receipts, p99 | published | results, p99 | cleared a second | of linear | CPU-s a round (ours) | MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 31, 22 ms | 1.28, 0.97 s | 1.51, 1.20 s | 342,000, 431,000 | | 117 (43) | 532 |
| 28 | 56, 55 ms | 1.16, 0.96 s | 1.78, 1.56 s | 1,162,000, 1,326,000 | 85%, 77% | 136 (49) | 548 |
| 112 | 212, 147 ms | 1.35, 1.09 s | 2.99, 2.36 s | 2,767,000, 3,506,000 | 51%, 51% | 154 (53) | 599 |

*Published* is from the first agreed set to the median worker's having a certified head. So **clearing scales, at about 90% of linear, and
delivery does not**: all the rest of the wait is 0.2 s on 7 machines, 0.6 s on 28, and 1.3 to 1.6 s on 112. A carrier is owed an excerpt by every
shard of every operator, nearly all through a gateway, so on 16 shards a worker writes twice the excerpts and relays as many again. Some of it is
the load's own: each of its machines has 4,000 clients, and their medians ran from 2.0 to 2.7 s. We did not tell the two apart. One excerpt
for all of an operator's shards, put together by the gateway, is what we would try next.

A bid cost 76% of linear in CPU at 112. From outside, over about the half minute up to the first close, the busiest machines were at 69% of
their CPU among the 112 and among the 28, and none held over 13% of its memory. The slowest single receipt at 112 took 11.8 s.

## 100 times Tidewater (b497f12)
200,000 auctions, 4,000 carriers and 60,000 shippers, with a window of 600 s. Each operator had 5 machines of 8 cores and 32 GiB, with two
workers on each, and 28 more made the load. Larger machines mean fewer shards, ten here, and so fewer sheets.

| | bids, all saved | receipts, p99 | results, p99 | the slowest |
| --- | --- | --- | --- | --- |
| healthy | 41,373,866 | 129 ms | 8.6 s | 8.9 s |
| with faults | 41,372,518 | 95 ms | 8.1 s | 8.2 s |

One operator was cut off 38 s before the close, and within a second of the close another lost power on one of its five machines. The two
rounds were two deployments on the same machines, closing 96 s apart, so each had the other's bidders to carry for most of its window. From outside, in the
first rush, the busiest machines were at 65% of their CPU, and the median of all 63 at 58%. They held 25% of their memory by the second close,
when a worker's peak was about 3.3 GiB.

## Whole rounds of 600 s (c773ca0)

| | bids, all saved | receipts, p99 | results, p99 | cleared a second | MiB |
| --- | --- | --- | --- | --- | --- |
| 6.25 times Tidewater, 7 machines | 2,583,018 | 25 ms | 4.5 s | 571,000 | 993 |
| 25 times (50,000 auctions, 16,000 parties), 28 machines | 10,345,650 | 165 ms | 6.7 s | 1,549,000 | 2,012 |
| the same, with faults | 10,344,282 | 120 ms | 5.7 s | 1,802,000 | 2,094 |

The faults: one operator was cut off 36 s before the close, and at the close another lost power on one of its four machines, the one with
its control node. The two rounds of 25 times were two deployments on the same machines, closing 55 s apart. So the healthy one had the
other's bidders to carry as well, which may be why it was the slower. From outside, over about the half minute of its rush, the busiest
machines were at 97% of their CPU and 27% of their memory. The median of all 48 VMs, those for the load included, was at 87% and 26%.

## 1,008 workers (c773ca0)
36 on each of 28 machines, in 144 shards, with a light load: 151,130 bids in 2,880 auctions. All were saved, with a p99 of 2.2 s, and the
results took 9.4 s. Every worker stored its shard's record, and none had to take it from a peer. A worker held 42 MiB. The busiest control node
spent 1.5 CPU-seconds on the close, and the rest of the wait was 36 workers sharing 2 cores.

## A model
Two straight lines through the first curve's first three rows, so it has one point to spare for each:

- With *n* shards a sheet has 2.8 + 16 / *n* bids.
- A machine spends 51 CPU-seconds on that round, and 0.61 ms more for each sheet of its shard. A third of both is our processes.

Taking the run on 28 machines as all that a machine can bear:

| machines | bids a sheet | of linear | bids a second, over a window |
| --- | --- | --- | --- |
| 7 | 18.9 | 100% | 6,200 |
| 28 | 6.8 | 70% | 17,000 |
| 112 | 3.8 | 50% | 50,000 |
| 1,001 | 2.9 | 42% | 380,000 |

**What limits 1,000 machines first is the packets of the closing rush**, as it does 112 ([55](55-packets-not-signatures.md)). The loss levels off,
since a sheet cannot hold less than one carrier's bids in one auction. So 1,001 such VMs would clear about 230 million bids a round, or 550 times
Tidewater, and 100 times would take about 160. Next comes memory: every worker holds all keys and listings, and the line through the same
rows reaches 1.7 GiB at 1,001 machines, for a fifth of a round. The log is far from a limit, going by the 144 shards above.

That is nine times beyond the last point, so it is an estimate. It charges relaying to the sheets, though a worker with 142 siblings shares
fewer packets than one with 15. It also errs the other way: later code on other VMs took 205 CPU-seconds for the whole round on 7, where it says 340.

The last runs came after the fit, and so test it. For the window of 300 s it says 99, 117 and 124 CPU-seconds, where they took 117, 136 and 154.
For 100 times it asks for 320 cores, and 280 had a third to spare. It has no term for delivery, which is what lengthens the wait below overload.
