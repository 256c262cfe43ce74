# A thousand nodes, and the curve from 7 to 112 machines

## The questions, written before any machine was borrowed
1,001 processes have cleared rounds on one machine, where they share 28 cores. That shows what grows with their number, but no wait and no line.

1. **Where did [the rehearsal's](245-the-curve-and-a-rehearsal.md) 14 s go?** Its shard of 800,000 bids costs 0.9 s of processor time here. Seven VMs of one core and one for the load can show that.
2. **Do a bid's cost and the wait stay flat from 7 to 28 and 112 workers, each with the same load?** One machine cannot hold sixteen such loads. One set of 112 VMs serves all three sizes.

The clusters took 166 core-hours together.

## 1,001 processes on one machine
Each operator had 142 workers and a control node, on four cores of a busy machine with no delay. The load was a quarter of Tidewater, posted, in 30 s. Every result was right.

| commit | results, p99 | bids saved, of 101,968 | a control node's processor time in 10 s of the window |
| --- | --- | --- | --- |
| c6dd144a | 7.8 s | 99,591 | |
| c6dd144a | 6.3 s | all | 2.98 s |
| af40747d | | | ended early, since other work left too little memory |
| af40747d | 6.9 s | all | 0.74 s |

What grows with the number of workers, W:

| | at 142 | |
| --- | --- | --- |
| A control node sought a better home for every shard at every tick, among all workers, counting each one's shards anew: W³ | half of its time | **mended** |
| A worker has four links to each sibling, two for relaying and two for the shuffle | 590,000 sockets in all, and 66 MiB a process | left. One worker has 590 |
| The shuffle's links are made anew for each window | 140,000 handshakes in all, after the results | left. One worker has 282 |
| Every shard goes through every exchange, however few its bids | 3.5 of the 6.3 s, with 35 workers to a core | inherent |
| Five seals for each shard | agreed after 1.1 s | left |

## The rehearsal's 14 s
The same shape again at c6dd144a: 803,041 bids on one worker of one core for each operator, two operators dead, no delay, and packets of 1,500 bytes. Results took **6.2 s**. Of the 5.9 s until a VM had computed:

| | s |
| --- | --- |
| the worker, which made 14 million of its products late | 1.7 to 2.3 |
| the VM's tunnel, a process on the same core, carrying 130 MB each way | 1.2 to 1.4 |
| the rest of the VM | 0.7 to 0.9 |
| taken by the host | 0.1 to 1.1 |
| idle: each of 125 exchanges waits for the slowest of five | 0.3 to 2.1 |

So the worker costs there what it costs here with a dry stock, and has a third of its one core. The old commit was not run again, so the step from 14 s to 6 is not accounted for.

## The curve
Each worker has a VM of two cores, and 1.25 times Tidewater. Each such load has a VM of six cores. All have AVX-512 and jumbo frames. Everyone is 60 ms apart, and an operator's own machines 2 ms.
Auctions are posted, and clients choose their versions. There are four rounds of 90 s, and **two operators are killed before the third**. The 112 VMs ran as one cluster, and then as seven smaller ones side by side.

### A first try measured the load's machines
`bulkhead load` pressed the closing rush from 30 s into 4.5. A player's tunnel then took 0.75 of a core with 7 peers, and 0.8 to 0.9 with more. With 112 workers, results took 6.7, 5.2, 4.1 and 3.6 s,
receipts 2.6 to 6.9 s, and 1.3% of the bids were late. The results were right. First rounds took 2.7 to 4.3 s with 28 workers and 1.6 to 2.1 s with 7, unchecked. The generated rush now keeps its pace.

It did find a fault of ours. **A worker whose bidders' packets were 200 ms late fetched each missing sheet from every peer**, over the line that was already slow. It held back only if the sheets were in its own queue.
Now the first author has three ticks to answer alone. In the test that asks for 40 sheets where it would ask for 240. Its gain in time was not measured by itself.

| option | against |
| --- | --- |
| one early request at a time | A cheater's book of made-up ids holds the turn |
| skip what any other peer was lately asked for | A cheater who answers one sheet in a thousand keeps all the rest marked |
| **skip it for three ticks after it was first asked for** | One more map. A cheater can delay each sheet once, and never after the close |

### The runs, at af40747d
Every bid was saved, every result was right, and no close moved.

| workers | results, p99, s: rounds 1 and 2; with two dead | receipts, p99, s: round 1; later | CPU for a bid, µs: ours; the whole VMs' |
| --- | --- | --- | --- |
| 7 | 1.60, 1.66; 1.52, 1.68 | 0.33; 1.5 to 1.8 | 150; 419 |
| 7 | 1.58, 1.46; 1.67, 1.49 | 0.33; 1.5 to 2.0 | 154; 423 |
| 7 | 1.58, 1.52; 1.63, 1.60 | 0.33; 1.4 to 1.9 | 148; 416 |
| 7 | 1.60, 1.71; 2.12, 1.73 | 0.33; 1.8 to 2.4 | 213; 529 |
| 28 | 2.03, 2.16; 2.30, 2.03 | 0.33; 2.5 to 3.2 | 209; 543 |
| 28 | 2.04, 2.14; 2.18, 2.21 | 0.33; 2.7 to 2.8 | 193; 517 |
| 28 | 2.04, 2.15; 2.15, 2.08 | 0.33; 2.6 to 2.8 | 168; 475 |
| 112 | 2.67, 2.78; 3.14, 4.28 | 0.34; 4.1 to 4.7 | 174; 495 |

**A bid's cost is flat, as far as these VMs can tell.** 112 workers take 1.05 times the mean of 7, or 1.15 times its median. 28 take 1.15 or 1.27 times. Sets of seven differ by 1.44 times among themselves. The aim was 1.1.

**The wait is not flat.** Its medians are 1.60, 2.15 and 2.96 s: 1.34 and 1.85 times, against an aim of 1.3, and 2.8 times before.

| seconds after the close, first round | 7 | 28 | 112 | |
| --- | --- | --- | --- | --- |
| agreed | 0.17 | 0.19 | 0.20 | |
| the median shard has computed | 1.38 | 1.61 | 1.79 | 28 exchanges for 24, and 8% more gates, since an auction's offers come from more carriers |
| published | 1.42 | 1.71 | 2.12 | the slowest of the shards |
| the last party has its results | 1.58 | 2.04 | 2.67 | the slowest of the load's machines |

In the round of 4.28 s, fifteen shards had computed by 2.2 s. The host took 3.6 core-seconds from one VM of the sixteenth, and with two operators dead nobody could stand in for it.

The slow receipts of later rounds grow with the wait for results. We take them for bids that the generator makes due before their auction is listed, which `shorten.py` avoids for a folder. We did not sort them by the second.

## 1,000 machines were not borrowed
That was to follow only if the curve met its aims. The wait grew by 0.55 and 0.8 s for each fourfold step, so 1,000 machines would take 4 to 6 s **by extrapolation**, unless one of them stalls.
The one cost that neither kind of run shows is a control node's line while it feeds every block to 142 workers.
