# Where Nation's time goes

## The question, written before any machine was borrowed
On 32 cores an operator, with loads held by the ledger, which phase of a round of Nation takes the time, and are the machines then computing, sending or waiting? Do two liars cost more than two dead operators?
What does a third operator's lost worker cost in the rush?

One machine cannot say. It has no lines, Nation's 700,000 links do not fit it, and its players take the operators' cores. The smallest cluster that answers it has eight workers of four cores for each of seven operators,
and 40 machines of four cores for the parties, as in [1060](1060-a-national-market-on-separate-machines.md).

**Written after those runs.** The lines carry three times what the clearing sends on them. Does QUIC's window hold it back, or its pacing, or fresh pages? That takes one shard: five workers, and two machines of players.

## The method
d5ae1b83, with a few more lines in the workers' logs. `nation.py --seed 7302 --rounds 3`, shortened to rounds of 120 s: 100,000 connected parties, 50,000 posted loads and 10 million bids in each.
Clients choose their versions, and follow by `miles`. Everyone is 60 ms apart, and an operator's own machines 2 ms. The rule is compiled for 60 ms and 1 Gbit/s. All VMs had AVX-512.
`benchmarks/table.py --mbit 1400 many` makes the tables. **Every result of all six rounds agreed with the central program.** Against the rules for a run that counts, the parties had no quotas, and three rounds left bids unsaved.

The VMs' packets pass through a tunnel in user space, which is most of "other programs" below. Their host takes time from them unevenly, which is "stolen". Four idle VMs sent to four others, 60 ms away, all at once.
Each sent 173 to 180 MB/s on TCP (121 to 128 in a first burst), and 200 MB/s of UDP with no loss. So a line counts as 175 MB/s.

## Every round
| seconds after the close: half, 90% and the last of the machines | dead, first round | dead, second | lying, first | lying, second | lying, third |
| --- | --- | --- | --- | --- | --- |
| agreed on the bids | 0.78, 0.79, 0.85 | 0.33, 0.34, 0.36 | 0.29, 0.30, 0.36 | 0.23, 0.26, 0.72 | 0.29, 0.30, 0.33 |
| computed | 4.12, 4.97, 4.98 | 3.45, 3.89, 3.89 | 3.53, 4.35, 4.36 | 3.64, 6.22, 6.24 | 3.16, 4.75, 4.79 |
| workers have answered | 5.29, 5.41, 5.56 | 4.21, 4.35, 4.68 | 4.67, 4.81, 4.99 | 6.73, 7.01, 7.19 | 5.34, 5.49, 5.57 |
| **parties have results** | 5.73, 5.92, **6.11** | 4.59, 4.87, **5.28** | 5.19, 5.40, **5.98** | 7.18, 7.55, **7.72** | 5.69, 5.85, **5.89** |
| the limit | 1.35 | 1.38 | 1.35 | 1.38 | 1.35 |
| a party's results: typical, slowest 1% | 5.45, 5.78 | 4.40, 5.01 | 4.87, 5.56 | 6.80, 7.32 | 5.30, 5.64 |
| a bid's receipts: typical, slowest 1% | 0.21, 0.99 | 0.19, 0.62 | 0.18, 0.38 | 0.16, 0.37 | 0.16, 1.59 |
| bids unsaved | 10,558 | 18,522 | 3,331 | 0 | 0 |
| clearing, of the workers' cores: computing, other programs, stolen, idle | 25, 20, 9, 45% | 30, 22, 6, 42% | 25, 19, 7, 48% | 21, 19, 5, 55% | 22, 20, 4, 53% |
| clearing: of the line, of the disk | 26, 0% | 30, 0% | 29, 0% | 23, 0% | 27, 0% |
| stolen from the last shard's slowest VM | 49% | 13% | 44% | 46% | 43% |

The limit is for the work that these circuits do. It is five hops to agree and one to deliver, and the most of three things that could overlap: the exchanges at 30 ms each, the bytes at the line's rate, and the processor time on all four cores.

## One round in full: two dead, the second
`w2.3` is operator 2's worker 3, and `p1` is a machine of 2,500 parties. Each span of the shares ends when 90% had finished it.

**5.28 s to the last party, 3.8 times the limit of 1.38 s.** That is 6 hops, and the most of a usual worker's 40 exchanges (1.20 s), its 133 MB (0.76 s), and its 4.2 CPU-s on 4 cores (1.04 s).

| seconds after the close | half | 90% | last | which |
| --- | --- | --- | --- | --- |
| a worker closed | 0.00 | 0.00 | 0.02 | w2.7 |
| a worker sealed | 0.07 | 0.26 | 0.26 | w3.0 |
| a worker agreed on the bids | 0.33 | 0.34 | 0.36 | w2.5 |
| a worker had all bids in its table | 0.36 | 0.39 | 0.40 | w2.3 |
| a worker computed | 3.45 | 3.89 | 3.89 | w0.0 |
| a worker had its operator's signature | 3.89 | 3.90 | 3.90 | w2.3 |
| a worker answered all its parties | 4.21 | 4.35 | 4.68 | w2.3 |
| **a machine's parties all had results** | 4.59 | 4.87 | 5.28 | p17 |
| a worker stored the record | 4.60 | 4.70 | 4.79 | w2.2 |

| seconds | typical | slowest 1% | slowest |
| --- | --- | --- | --- |
| five receipts, for each bid | 0.19 | 0.62 | 2.33 |
| results, for each party | 4.40 | 5.01 | 5.28 |
| a player's wait for a thread | 0.00 | 0.09 | 0.46 |

|  | seconds | cores: computing | other programs | stolen | idle | line: sending | disk: busy | packets lost a second |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| workers: rush | 3.00 | 21% | 27% | 10% | 43% | 5% | 9% | 1 |
| workers: agreeing | 0.34 | 13% | 16% | 7% | 65% | 1% | 1% | 0 |
| workers: clearing | 3.55 | 30% | 22% | 6% | 42% | 30% | 0% | 5 |
| workers: delivery | 0.99 | 29% | 17% | 6% | 48% | 17% | 2% | 178 |
| players: rush | 3.00 | 39% | 24% | 7% | 30% | 2% | 0% | 0 |
| players: agreeing | 0.34 | 16% | 13% | 8% | 63% | 0% | 0% | 0 |
| players: clearing | 3.55 | 15% | 12% | 9% | 64% | 0% | 0% | 0 |
| players: delivery | 0.99 | 40% | 15% | 7% | 39% | 1% | 0% | 8 |

| shard | computed | bids | exchanges | MB | million triples made late | its last stream: computing | hops | more for peers | for triples | who set the pace |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 3.29 | 1,156,489 | 41 | 122 | 0 | 0.52 | 1.23 | 1.17 | 0.00 | w1.1: began 0.34, 59% busy, 2% stolen |
| 6 | 3.35 | 1,190,205 | 39 | 141 | 16 | 0.39 | 1.17 | 1.33 | 0.11 | w4.6: began 0.35, 66% busy, 2% stolen |
| 2 | 3.38 | 1,163,386 | 40 | 136 | 0 | 0.69 | 1.20 | 1.13 | 0.00 | w2.2: began 0.39, 68% busy, 5% stolen |
| 3 | 3.44 | 1,204,921 | 50 | 131 | 10 | 0.48 | 1.50 | 1.09 | 0.00 | w1.3: began 0.35, 57% busy, 16% stolen |
| 5 | 3.60 | 1,157,778 | 38 | 136 | 0 | 0.60 | 1.05 | 1.59 | 0.00 | w4.5: began 0.36, 66% busy, 4% stolen |
| 4 | 3.71 | 1,139,274 | 40 | 134 | 8 | 0.39 | 1.17 | 1.69 | 0.09 | w3.4: began 0.38, 63% busy, 3% stolen |
| 7 | 3.76 | 1,165,339 | 41 | 127 | 0 | 0.56 | 1.14 | 1.70 | 0.00 | w4.7: began 0.36, 60% busy, 19% stolen |
| 0 | 3.89 | 1,164,685 | 38 | 137 | 1 | 0.52 | 1.14 | 1.82 | 0.05 | w2.0: began 0.39, 57% busy, 13% stolen |

| the first, a usual and the last players | first party | half | last | CPU-s since the last shard | stolen, s | longest wait for a thread |
| --- | --- | --- | --- | --- | --- | --- |
| p1 | 4.10 | 4.25 | 4.32 | 0.93 | 0.03 | 0.07 |
| p23 | 4.17 | 4.40 | 4.59 | 1.26 | 0.07 | 0.20 |
| p8 | 4.16 | 4.74 | 4.95 | 2.48 | 0.31 | 0.43 |
| p17 | 4.24 | 4.97 | 5.28 | 3.00 | 0.84 | 0.46 |

## What it says
1. **The clearing is two thirds of the wait, and its machines mostly wait.** Even the best shard takes 2.3 to 2.9 s, since its three costs add up and do not overlap. For 0.6 s the cores are full, while the streams form their batches and send their first layers.
   In one VM's profile a third of that went to fresh pages. Then all eight streams reach their long layers together, and a layer of one vector waits 70 to 130 ms behind those. Then all idle through their last twenty hops together.
2. **The last shard was last because of a slower machine**, in four rounds of five. With two operators faulty every exchange needs all five others, so the worst of 40 VMs sets everybody's wait. That cost 0.4 to 2.6 s beyond the median.
   The shards' bids differ by only 5%. The crowded auction adds ten exchanges, 0.3 s, to one shard.
3. **Delivery takes 1.1 to 1.6 s.** Half of the workers have answered 0.3 to 0.6 s after the last shard. The rest is mostly the players, which spend 0.3 to 1.2 ms on each of their 2,500 parties.
4. **Triples cost a stream up to 0.6 s in a first round, and up to 0.17 s later**, where a stream takes templates that no forecast had.
5. **Two liars cost no more than two dead**, as far as such noise shows. The disk is never the limit.
6. **With two dead, all the unsaved bids were of three of the 40 players**, and most of one that had a third of its time stolen. They were due 0.25 to 2 s before the close, 9,541 of them over 1 s before it.

## The hard case: a third operator's worker dies 2 s before the close
There was no spare, so the close waited until the worker was started again on its disk, 200 s later. **No bid was lost**: all 10,016,936 were saved. From that start the last party had its results after 35 s.
The worker took 10 s to serve its shard again, the close came 16 s after that, and the results took 8.7 s, with 57% of one VM stolen.

## A wrong guess: the transport
Entry 1060 blamed the line, and this entry first blamed QUIC. One shard with 770,000 to 910,000 bids, on five VMs, computed its second and third rounds in these times. The players fell behind, so the bids differ. No result was checked.

| | seconds |
| --- | --- |
| as it is; its windows had grown to 4 to 7 MB | 2.07, 1.71 |
| a fixed window of 8 MB | 1.96, 1.77 |
| no pacing | 2.06, 1.57 |
| TCP | 1.84, 1.70 |

None of them matters. The clusters took 160 core-hours.

## The table again
**The question, written first.** What is left once sheets are checked after they are read, winners take their losers along, and the crowd has its own stream? It takes the same machines, but for the liars'.

It ran c8aaa54a on the same workload, with two dead, for 61 core-hours. **Every result was right, and the wait did not fall.** Some of these VMs had older processors, and 11 to 13% of their time was stolen, against 4 to 9% before.
So the two tables do not show what the changes gain in time. They do show the counts.

| seconds after the close: half, 90% and the last of the machines | first round | second | third |
| --- | --- | --- | --- |
| sealed | 0.17, 0.28, 0.28 | 0.28, 0.38, 0.38 | 0.18, 0.28, 0.39 |
| agreed on the bids | 0.37, 0.43, 0.79 | 0.48, 0.53, 0.57 | 0.49, 0.54, 0.73 |
| computed | 3.33, 4.42, 4.45 | 3.28, 4.02, 4.05 | 3.32, 3.59, 3.62 |
| workers have answered | 4.75, 4.86, 5.10 | 4.46, 4.87, 5.01 | 3.99, 4.35, 4.64 |
| **parties have results** | 5.18, 5.45, **5.71** | 4.84, 5.30, **6.03** | 4.41, 4.78, **5.60** |
| the limit: 6 hops and 38 exchanges | 1.32 | 1.32 | 1.32 |
| a party's results: typical, slowest 1% | 4.97, 5.46 | 4.64, 5.45 | 4.18, 4.99 |
| a bid's receipts: typical, slowest 1% | 0.23, 2.29 | 0.22, 1.20 | 0.22, 1.77 |
| bids unsaved | 8,565 | 39,288 | 30,495 |
| clearing, of the workers' cores: computing, other programs, stolen, idle | 24, 17, 13, 45% | 28, 17, 11, 45% | 27, 17, 11, 44% |
| clearing: of the line, of the disk | 15, 0% | 14, 0% | 17, 0% |
| stolen from the last shard's slowest VM | 44% | 44% | 44% |

| a later round | before | now |
| --- | --- | --- |
| a worker's bytes after the close | 133 MB | 70 MB |
| exchanges of the crowd's shard | 48 to 50 | 38, like the rest |
| shards in which a stream waited for triples | 3 to 6 of 8 | none |
| the best shard's clearing | 2.3 to 2.9 s | 1.9 to 2.0 s |
| half of the workers had agreed | 0.23 to 0.33 s | **0.48 to 0.49 s** |
| receipts, slowest 1% | 0.37 to 1.59 s | **1.20 to 1.77 s** |

The unsaved bids were of seven players, and nine tenths of them of three. Those three were each the last player of a round, with about half of their time stolen. They were due up to 2.5 s before the close.
The players also lost 300 to 1,600 packets a second, against under ten before. We suspect their calls to the dead operators, whose VMs had one core this time. Whether the later agreement and receipts are the machines' or the new intake's is not known.

## What stands in the way
- **A slow machine among the only five.** In every round the last shard had a VM with 44% stolen, and it ended 0.3 to 1.1 s after the median. Only a spare that computes beside it could hide that.
- **Hops.** 38 exchanges are now the limit, and the line is nearly idle. Declaring twice the rate takes 34 ([2501](2501-a-stream-for-a-crowd.md)).
- **A first round's triples.** Five shards made 39 to 51 million after the close, and waited 0.2 to 0.6 s for them.
- **Delivery**, 1.3 to 2.0 s, is untouched. Half of the workers took 0.3 to 0.4 s, and the rest is the slowest workers and the players. Shards could send their reports to the gateways before the last shard ends.
- **The players.** To count, a run needs more of them, or sheets that are signed beforehand.
