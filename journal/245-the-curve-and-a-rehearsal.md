# The curve again, and a rehearsal on 290 machines

All runs are of `lane`, with posted auctions and no delay, by `benchmarks/large.py`. Each is one run. The VMs' speeds differ by up to two times, and their traffic goes through
tunnels that take more CPU than our processes do. The lines that the script printed are in `benchmarks/large.jsonl`.

## The curve
The load was chosen beforehand: 1.25 times Tidewater for each worker, which is the 517,000 bids of [56](56-how-far-it-scales.md), in a window of 300 s. Operators' VMs have 2 cores and 8 GiB.
Each 1.25 times had a VM of 8 cores for its bidders. The code is fcb8601 with the change of 78b9c9b. Every bid was saved, and every result was right.

| | 7 machines | 112 machines | against linear | aim |
| --- | --- | --- | --- | --- |
| bids | 516,254 | 8,281,520 | | |
| sheets for 1,000 bids | 52 | 53 | | |
| five receipts, p99 | 250 ms | 254 ms | | |
| our CPU for a bid | 423 µs | 370 µs | **0.87 times** | 1.25 |
| the whole VMs' CPU for a bid | 1,083 µs | 971 µs | 0.90 times | |
| memory, median | 445 MiB | 494 MiB | | |
| close to published | 2.90 s | 4.03 s | 72% | |
| close to result, p99 | 3.03 s | 8.45 s | **36%** | 80% |

CPU and memory are from each VM's own kernel. **So a bid now costs the same on 112 machines as on 7, and the aim for bids cleared a second is missed**, by more than the 51% of before.
The two are not alike: that curve ran over TCP in large packets, with a player that did less than our bidder does, and had 1.2 to 1.5 s on 7 machines.

Where the other 5.4 s go:

| | s | why |
| --- | --- | --- |
| agreeing | 0.02 | |
| the median shard's clearing | 0.7 | A shard has about 27% more gates for the same bids. An auction's 200 offers come from more carriers when there are 800 than when there are 50 |
| the slowest of 16 shards | 0.4 | Its VMs are slower |
| delivery | 4.3 | The 16 machines of the load had their last result after 1.1 to 4.4 s, with a median of 1.9 s |

An auction's wait is that of its slowest recipient, and some carrier of every load machine bids in nearly every auction. So the p99 is the slowest machine's. Each has 50 carriers behind one tunnel.
By our estimate they get 170 MB, in three copies of each excerpt with sparse Merkle proofs. That is 3.4 MB for a real carrier with a machine of its own.

### What we tried
- **A first run, with a window of 150 s and half the cores for the load**, took 3.1 s and 8.2 to 13.5 s. The load's machines were saturated, and some bids were late. We did not check its results.
- **It showed the pools running dry.** With narrow gates the forecast went by counts alone, and so missed the 27%. It now rehearses on the real bids, as it does with wide gates (78b9c9b). No pool ran dry after that.
- **Every waiting bidder called the roll each second** while the shards computed: 21 frames a second, at the operators' busiest time. It now sends and gets about 5 (69ebd32). That is counted, not timed, and is not in the table.
- **One copy of an excerpt in place of three** would take most of the 170 MB away. We did not build it. At 1 Gbit/s the two spare copies cost an operator 0.1 to 0.3 s, and without them one silent sender costs 0.75 s.
  It would improve this benchmark, and harm a real exchange. Stripes with an erasure code might serve both.
- **The client's profile** while it reads results is flat.

## The rehearsal
252 workers of 1 core and 4 GiB, 7 control nodes of 2 cores, and 31 VMs of 8 cores for 44,800 parties. One round of 600 s at 70 times Tidewater. One operator was cut off 30 s before the close,
and ten workers of the others, all of different shards, were killed at the close. So ten shards had exactly five workers. The code was 415b254 with the changes of 78b9c9b and 69ebd32.

| | aim | 290 machines | 101 machines, after the mend |
| --- | --- | --- | --- |
| posted auctions, and bids | | 140,000 and 28,981,433 | 46,666 and 9,657,298 |
| bids saved | all | all | all |
| results right | all | all | all |
| five receipts, p99 | | 273 ms | 293 ms |
| close to published | | 157 s | 19.5 s |
| close to result, p99 | 15 s | **180 s** | **36.9 s** |
| our CPU for a bid, and against 7 machines above | 1.25 times | 529 µs, 1.25 times | 401 µs, 0.95 times |
| memory, median and most | | 651 and 1,227 MiB | 599 and 663 MiB |

From outside, two minutes after the close, the median VM was at 47% of its CPU and 24% of its memory. The busiest were at 100% and 34%.

The window was agreed within 0.3 s, and the rescues were over within 4 s. 33 of the 36 shards were cleared 14 to 22 s after the close. The other three took 102, 108 and 156 s.

**Our own recovery did that.** Ten seconds after the kills, each control node moved its dead workers' shards to siblings, and all chose their first workers. Those began to rebuild a shard and to make its triples, on their one core.
But each was also one of just five workers of its own shard, whose every exchange now took over a second. Nobody needed the rebuilt shards for that window.

| option | against |
| --- | --- |
| a longer `worker_lost_ms` | It also delays moves in the 97% of a round when they do no harm |
| let a shard that has moved in do nothing until its host has cleared | If the window waits for the shard that moved, two workers may wait for each other |
| no move while a window is being cleared | Two silent cheaters and a dead worker would then stop that window for good |
| **wait six times as long while a window is being cleared** | One more factor. It decides when a move is tried, and never who holds a seat |

We took the last (4c0949c). Its test fails without it.

We then repeated the run at a third of the size, on 296c7cc: 12 workers for each operator with the same load each, the operator cut off 37 s before the close, and ten workers killed.
No shard moved until the window was published, and all were cleared 15 to 19.5 s after the close. **The 290 machines were not run again.**

Delivery then took another 12 to 17 s, as it had taken 13 to 24 s in the first run. The busiest workers were at 98% of their core, and some lost their feed for a moment. In those seconds they deliver results,
store records, make vouchers, and now also take in the shards that move. We have not separated those. It is the next thing to mend.

**The run on 1,000 machines should not go ahead yet.** A shard of 800,000 bids takes 14 s on one such core with two operators out, before any result is delivered.
