# How far it scales

Every operator machine here is a VM of 2 cores and 8 GiB, and the load came from VMs of 4 cores. Their speeds vary by up to two times, and
their tunnels take their own CPU. Each row is one run of `lane`, and in each every result was checked and right. The figures are in
`benchmarks/scaling.csv`, and `benchmarks/scaling.py` fits the model and draws the chart.

| target | |
| --- | --- |
| 75% of linear on 7, 28 and 112 machines | **Missed.** Bids cleared a second: 68 to 73% at 28, and 17% at 112, which were overloaded. Bids for a CPU-second: 69% and 52% |
| 100 times Tidewater in 30 s, and in 60 s with faults | **Not run.** 25 times, on 28 machines, took 6.7 s, and 5.7 s with faults |
| about 1,000 workers | Met: 1,008 |

![Bids a second and CPU on 7, 28 and 112 machines](../docs/scaling.svg)

## The curve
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

For 100 times we wanted machines of 4 cores, since the curve showed that 2 would not do. Twice, so many could not be had.

## 1,008 workers (c773ca0)
36 on each of 28 machines, in 144 shards, with a light load: 151,130 bids in 2,880 auctions. All were saved, with a p99 of 2.2 s, and the
results took 9.4 s. Every worker stored its shard's record, and none had to take it from a peer. A worker held 42 MiB. The busiest control node
spent 1.5 CPU-seconds on the close, and the rest of the wait was 36 workers sharing 2 cores.

## A model
Two straight lines through the first three rows, so it has one point to spare for each:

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
