# Earlier figures

The [page of figures](../docs/performance.md) had come to hold runs of some twenty commits, and three different waits for the same round. It now has one of each, and these are the others, as they were written.
"Now" and "today" mean the commit that each section names. A normal round is Tidewater, and figures in bold missed the target of their day.
The single runs are in `benchmarks/results.jsonl` and `benchmarks/machines.jsonl` as of c6dd144a, and their chart in `docs/benchmark.svg`.

## Later rounds

`benchmarks/namespaces.py no-loss --fault lying --rounds 3 --congestion reno`: `lane` with listed auctions and given versions, everyone 60 ms apart over real QUIC and TCP, and two operators lying. The two commits ran in turn,
three times each, on 32 logical cores of an AMD EPYC that ran nothing else. One run of each does not count, because the machine's host took much of its cores' time. [The journal](922-the-cost-and-the-wait-measured.md) has those too.

| | 5a4d5fe7 | 566a9162 | target |
| --- | --- | --- | --- |
| third round: close to a verified result, p99, ms | 1,437, 1,496 | 1,249, **1,258** | 1,250 |
| third round: five receipts, p99, ms | 340, 346 | 348, 349 | 350 |
| third round: all operators' processor time, s | 252, 239 | 93, 98 | 0.55 times |
| the same in the second, which fills the reserve of triples for a burst | 492, 383 | 221, **264** | 0.55 times |

`benchmarks/cost.py --rounds 2` plays healthy rounds of 600 s. Three runs of each commit went side by side on five cores each, with the first round cut to 40 s. Only the new clients chose their versions.

| second round | 5a4d5fe7 | just before 566a9162 | target |
| --- | --- | --- | --- |
| all operators' processor time, s | 151, 144, 148 | **197, 95, 94** | 0.4 times |

## Deeper rules

`benchmarks/run.py --once --cases 60ms-RULE-lying`, on the same kind of machine: a first round, everyone 60 ms apart on the lab's links, and two operators lying. `capacity` ran in turn with 5a4d5fe7, on three seeds. The others ran once.

| | exchanges | results, p99, s | target | processor time, s | the busiest operator's bytes, GB |
| --- | --- | --- | --- | --- | --- |
| `capacity` at 5a4d5fe7 | 219 | 8.67, 8.47, 8.56 | | 589 to 652 | 1.6 |
| `capacity` at 714c9035 | 132 | **6.15, 5.71, 5.78** | 0.65 times | 783 to 831 | 2.9 to 3.0 |
| `market` | 132 | 6.35 | 0.65 times; 5a4d5fe7 was not run | 911 | 2.9 |
| `fleet` | 105 | 4.95 | 5 s | 325 | 0.9 |
| `freight`, with 40 carriers | 110 | **5.68** | 5 s | 348 | 1.0 |

## Overload

`benchmarks/overload.py --rate N --patience 15 --operator-cores 0-1 --client-cores 2-31`, for 566a9162 on the same machine. All fourteen nodes share two logical cores, and 640 bidders send one-bid sheets for 20 s.
The aim is to keep up with 7,000 sheets a second, and to save 5,600 under any greater load. The third figures are from the run in which the host was busy, which was ended before its last rate.

| offered a second | saved a second, in the last 10 s | refused as late | results, p99, s |
| --- | --- | --- | --- |
| 7,000 | 6,980, 7,024, **4,926** | **2.4%, 1.9%, 32%** | 2.6, 1.8, 3.9 |
| 14,000 | 8,722, 7,113, 5,650 | 39%, 45%, 65% | 2.5, 2.3, 4.0 |
| 35,000 | 6,018, 8,298 | 79%, 77% | 4.0, 2.7 |

Every sheet got its verdict, and no close moved. There were at most three repeats for a hundred sheets. 5a4d5fe7 saved at most 401 a second when it was offered 4,000, and gave no result.

## On separate machines

Seven VMs of 4 cores are the operators, and one of 8 cores plays all 640 bidders. Each sends at most 1 Gbit/s, in packets of 1,500 bytes. The hosts use
Cubic, the processes have no privileges, and the cluster is set up as the [runbook](../docs/runbook.md#what-you-need) says. The commit is 049d9a1.
Each row is one run of four rounds. The median and the worst are of the three rounds after the first, which also fills the stock of triples.

| `lane` | faulty | target | median | worst | first round | 931b3e5 |
| --- | --- | --- | --- | --- | --- | --- |
| no loss | two lying | 1.5 s | **1.69 s** | 1.71 s | 1.75 s | 1.8 s |
| | two dead | 1.5 s | **1.96 s** | 1.97 s | 1.89 s | |
| | two slow | 1.5 s | **1.69 s** | 1.71 s | 1.86 s | |
| | a stalled leader and one dead | 1.5 s | **1.69 s** | 1.73 s | | |
| 0.1% of packets lost | two lying | 2.5 s | 1.89 s | 1.94 s | 2.30 s | none in 3 minutes |
| | two dead | 2.5 s | 1.76 s | 1.79 s | 2.10 s | 45 s |
| 1% lost | two lying | 5 s | 1.66 s | 1.77 s | 1.67 s | |
| | two dead | 5 s | 1.72 s | 1.73 s | 1.74 s | |
| 100 Mbit/s for each operator | two lying | 5 s | 4.32 s | 4.47 s | 4.40 s | |
| | two dead | 5 s | 3.85 s | 4.01 s | 4.19 s | |

- **The rows ran on different sets of VMs**, whose processors differ, and whose traffic goes through tunnels that use their own cores. That moves a figure by some 0.2 s, which is more than loss does. It is why
  1% looks quicker than 0.1%. The wait also compares two machines' clocks, which agree to tens of milliseconds.
- **The stalled leader** is three runs of one round each, since a second leader that stalls for good would be a third fault.
- **Why 1.5 s is missed.** A round is 36 hops of 30 ms: five to agree on the bids, 30 exchanges of shares, and one to the bidder. That is 1.08 s. The rest is the bytes of the first layers of gates,
  and 150 to 250 ms until the last bidder has its results. 931b3e5 had 22 exchanges, and paid [three times the bytes](183-one-price-for-a-product.md) for them.
- **Five receipts** take about 115 ms (median) and 320 ms (p99), with or without loss. Sheets [gather for up to 250 ms](142-commit-on-an-interval.md) far from the close, and for 50 ms in its last 30 s.

The transport and the worker have changed since, so we repeated the row for 1% with two lying, each time on other VMs. cdc8e66 took 1.72 s (worst 1.74 s), and 3bb6c75 took 1.51 s (worst 1.61 s).
We know of no change between them that would save time, and put the difference down to the machines.

With postings, the shuffle and vouchers, 296c7cc took 1.67 s and 1.49 s with no loss and two lying, on two sets of VMs. On the same sets bcf2bd5 took 1.63 s and 1.59 s ([every round](246-an-excerpt-that-was-overtaken.md)).
The rows with loss have not been repeated since.

These are single runs of d74e7e8 on such machines, with two lying:

| | target | measured |
| --- | --- | --- |
| 5 times the bids, with no warning, after normal rounds | 4 s | 2.93 s |
| 5 times the auctions, likewise | 4 s | 3.75 s |
| `capacity`, window of 600 s: no loss; 0.1% lost | 12 s; 25 s | **12.8 s**; 12.7 s |
| `market`, likewise | 12 s; 25 s | **14.6 s**; 14.9 s |

## On one machine, with simulated delay

These are three alternating runs of 1ee2d9e and 931b3e5 on a 32-core machine that ran nothing else, which all seven operators and 640 bidders share. Each is a
first round on a new seed, so it includes filling the stock. The table has medians and ranges. CPU is all operators' together, and bytes are the busiest operator's.

| `lane` | | 1ee2d9e | 931b3e5 | target |
| --- | --- | --- | --- | --- |
| 60 ms, two lying | wait | 1.42 s (1.39 to 1.63) | 1.30 s (1.27 to 1.35) | 0.15 s more |
| | CPU | 173 s (153 to 203) | 292 s (256 to 307) | |
| | sent | 397 MB (370 to 400) | 772 MB (762 to 861) | |
| 60 ms, two dead | wait | **1.43 s** (1.39 to 1.46) | 1.22 s (1.18 to 1.24) | 0.15 s more |
| | CPU | 140 s (135 to 154) | 196 s (188 to 228) | |
| | sent | 332 MB (318 to 339) | 589 MB (583 to 627) | |
| no delay, healthy, bids at full speed | wait | 0.46 s (0.34 to 0.98) | 0.34 s (0.31 to 0.47) | |
| | CPU | **23 s** (20 to 33) | 20 s (18 to 24) | no more |

Eight more exchanges are 0.24 s at 60 ms, and buy nearly half the bytes. The machine's host was busy during the later runs, most of all in the last one of 1ee2d9e, which gave the
0.98 s and the 33 s. In the first and quietest pair, the round at full speed took 20.4 CPU-seconds against 18.2.

Beside the first working version (8b2c8d8), in three more alternating runs with two dead, 839cc0d took 1.38 s (1.37 to 1.42) against 4.74 s (4.68 to 4.76). It used 123 CPU-seconds against 115,
and sent 320 MB against 123. The lab of that old version delays no bidder, which flatters it.

## Two cheaters who flood

Two operators flood the others with one kind of message in each of seven rounds, in its dearest form. Our target is that they add at most 2 s to a round.

| | with no flood | with it | timely bids that were not saved |
| --- | --- | --- | --- |
| one machine, windows of 20 s, three alternating runs of 428edfe | 1.38 to 1.99 s | 1.44 to 2.20 s | 0, **803** and **1,496** of 2.9 million |
| eight machines, windows of 60 s, one run of 3bb6c75 | 1.5 to 1.8 s, on other VMs and with two lying | 1.65 to 3.25 s | 0 |

So two of the three runs on one machine do not count. A window of 20 s makes the closing rush 30 times as fast as the real one, the flood doubled the load on cores that everybody shares,
and the machine's host was busy. We have not separated those causes.
An earlier run on eight machines (cdc8e66) took 1.94 to 3.28 s and saved every bid too, but was ended before the oracle had checked its results.

## With a second's delay each way

Nobody faulty, one run each, at 0ff41d5, on a busy machine. Bids that were due in the last 1.25 s may miss the close, and about 1.6% did.

| | target | measured | exchanges |
| --- | --- | --- | --- |
| `lane` | 300 s | 28.5 s | 22 |
| `capacity` | 300 s | 158 s | 146 |
| `market` | 300 s | 168 s | 156 |
| `tender` | 300 s | 7.9 s | 1 |

## What wide gates cost

`lane` at 60 ms with two dead, one run each, at 0ff41d5, which chose wider gates than today's code does. The machine was overloaded, so the waits are upper bounds. CPU is all operators' together,
and bytes and memory are the largest operator's.

| gates | kernels | wait | exchanges | products used | CPU | sent | memory |
| --- | --- | --- | --- | --- | --- | --- | --- |
| [wide](125-wide-gates.md) | AVX-512 | 1.34 s | 22 | 478M | 122 s | 583 MB | 756 MB |
| wide | AVX2 | 1.35 s | 22 | 478M | 182 s | 590 MB | 777 MB |
| wide | portable | 1.74 s | 22 | 478M | 408 s | 584 MB | 829 MB |
| two inputs | AVX-512 | 2.43 s | 58 | 74M | 64 s | 160 MB | 451 MB |
| two inputs | AVX2 | 2.66 s | 58 | 74M | 70 s | 161 MB | 461 MB |
| two inputs | portable | 2.67 s | 58 | 74M | 97 s | 156 MB | 483 MB |

So the shorter wait costs twice the processor time, or four times without vector instructions, and 3.6 times the bytes. Most of that is spent before the close.

Over the 26 examples that both compilers estimate, the median number of exchanges [fell 2.8 times](137-forecasting-the-wait.md) from d88db87.
Two rules that were [written independently after the tuning](146-two-rules-written-after-the-tuning.md) fell from 59 to 23 and from 437 to 172,
by the same estimates.

## The cost of each bid

These are single runs on a busy machine. The CPU figures are from [pairs that ran side by side](188-rest-when-idle.md).

| | target | 931b3e5 | now |
| --- | --- | --- | --- |
| bytes from one operator for a round of `lane` at 60 ms, once the stock is filled | 220 MB | 730 MB | 140 to 215 MB |
| the same for `capacity` | 1,500 MB | 4,200 MB | 1,340 MB |
| the same for [20 auctions of `capacity`](200-small-rounds-take-fewer-streams.md) | 30 MB | 712 MB | **49 to 71 MB** |
| operators' CPU for a real 600 s round, with no delay | 65 s | 129 s | **103 s** |
| that, if compiled for 60 ms (measured on a round of 200 s) | 1.3 times | | 1.22 times |
| an idle cluster with 640 waiting bidders, in each second | 25 ms | 81 to 90 ms | **39 to 44 ms** |

## Many machines

These are single runs, with every bid saved and every result checked. The journal has [both designs of the intake](207-intake-by-bidder.md), and [the curve and the rehearsal](245-the-curve-and-a-rehearsal.md).

| | target | before | now |
| --- | --- | --- | --- |
| operators' CPU for a real 600 s round with 4 workers each, against 1 | 1.9 times | 2.86 | **1.91** |
| five receipts (p99) with 4 workers each and no delay: in the last 30 s, and before | 100 ms, 350 ms | 61, 256 | 55, 256 |
| CPU for each bid on 112 VMs, against 7 with the same load each | 1.25 times | 1.3 to 1.9 | 0.87 |
| bids cleared a second, likewise | 80% of linear | 51% | **36%**, and 72% up to the publication |
| a worker killed at the close in each of five operators (a small round, 60 ms) | 3 s more | | 1.6 s more |
| 29 million bids on 290 VMs, with an operator cut off and ten workers killed | 15 s | | **180 s**, before a mend |
| a third of that on 101 VMs, after the mend | 15 s | | **37 s** |
| `fleet` with two faulty, on one machine: no delay, and 60 ms | 3 s, 15 s | | 1.0 to 1.2 s, 6.9 to 7.6 s |

## Not measured again since the first version

These are from b497f12 and its neighbours: one machine with no delay, and a player that did less than the product's bidder.

| a round at full speed | seconds | CPU-seconds, all parties | with two parties dead |
| --- | --- | --- | --- |
| the central program, with no secrecy | 0.53 | 0.5 | |
| Bulkhead, from the close | 0.30 | 18.3 (18.1 to 18.3) | the same results |
| `baseline`, from the close | 0.40 | 28.1 (25.2 to 28.3) | the same results |
| `--naive`, from the close | 3.6 (2.6 to 4.3) | 120 (87 to 132) | the same results |
| *and in turn, on another 32-core machine, with AVX-512 (a546ebc):* | | | |
| Bulkhead, from the close | 0.25 | 15.4 (13.9 to 16.8) | the same results |
| MP-SPDZ, its whole run | 42 (39 to 42) | 431 (359 to 457) | none |
| MPyC, only 300 auctions of 100 offers, and no cheaters | 55 (46 to 57) | 273 (203 to 277) | none |

Bulkhead's CPU includes intake, signatures, disks and triples, of which the others do only the last. Their seconds include input and
preprocessing, and ours do not, so compare the CPU. `--naive` is 12 times slower, not the 100 that was expected, and
[the journal](51-against-the-baseline.md) says why. 100 times Tidewater took 8.6 s [on 35 VMs](56-how-far-it-scales.md).
