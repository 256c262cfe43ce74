# Where Nation's time goes now

## The questions, written before any machine was borrowed
The last run ([3100](3100-nation-under-real-quotas.md)) shared its hosts with a second one, lost timely bids, and stopped at 16 cores. One machine cannot hold Nation's 700,000 links, and has no lines.

1. **On 32 cores an operator, alone, with real quotas and two dead: where does the time of three rounds go?** And where that of a fourth, in which a third operator's worker is killed?
   How long do healthy workers leave their control node without a word, and are they late themselves then, or their packets? It takes 45 workers of four cores, and 48 players.
2. **Written after that run: on 16 cores, beside two liars, do rounds go on now that [lag is no death](4111-lag-is-no-death.md)?** How long are starved workers really silent? And when were the bids due whose receipts are slow?
   The simulator's stalls are a guess at these VMs. It takes 63 workers of two cores, and 64 players, since one of 48 lost bids.
3. **Written after that run had stopped: was it our 16 cores, or the tunnel?** A VM of two cores left its worker half of one. So the same on VMs of four cores, with our processes held to two, as if a network card did the tunnel's work.
4. **What does question 1's run give on the final code**, with 64 players? It takes the same machines as question 3.
5. **Do 1,000 separate machines clear Region, with every result right, in 10 s?** As [before](3100-nation-under-real-quotas.md), it takes 980 workers of one core, seven control nodes and thirteen players.
6. **Does Region's whole flow keep up in rounds of 10 s, and what does Region take with one core for each worker?** Both need 32 cores that nothing else uses, so they get one machine of that size.

## The method
`nation.py --seed 7304 --rounds 4`, in rounds of 120 s whose last 30 s keep their real pace: 100,000 connected parties, 50,000 posted loads and 10 million bids a round, under the default quotas for rounds of 600 s.
Five operators have eight workers and a spare each, on VMs of four cores with AVX-512, and two operators are dead. Everyone is 60 ms apart, and an operator's own machines 3 ms. Another 48 such VMs play the parties.
`benchmarks/large.py` plays it, and `benchmarks/table.py --mbit 1400 many` prints the table. A VM's line [carries 175 MB/s](2500-where-nations-time-goes.md#the-method).

**The limit** is six hops of 30 ms, five to agree on the bids and one to deliver, and the most of three things that could overlap: the exchanges of shares at a hop each, their bytes at the line's rate, and the processor time on all four cores.

**The shares** are Linux's counters, read ten times a second, as means over the 40 workers' VMs. The rush is the last 3 s before the close, and each later phase ends when 90% had finished it.
Sending is the kernel's share and most of "other programs", since these VMs pass every packet through a tunnel in user space. "Stolen" is what their hosts withheld. The rows for shards say what the idle cores waited for, by each stream's own timers.

## The first table: aa7379d8, on 32 cores an operator
Times are seconds after the scheduled close. Every result agreed with the central program. The machines took 97 core-hours.

| | first round | second | third | fourth, with the kill |
| --- | --- | --- | --- | --- |
| **from the close to the last party, s** | **4.89** | **4.92** | **6.97** | **22.94** |
| the limit, s, and the multiple of it | 1.23; 4.0 | 1.23; 4.0 | 1.23; 5.7 | 1.23; 18.6 |
| a usual worker's exchanges, MB and CPU-s | 35, 68, 3.0 | 35, 65, 3.1 | 35, 66, 2.9 | 35, 73, 3.5 |
| the least time for each, s | 1.05, 0.39, 0.75 | 1.05, 0.37, 0.77 | 1.05, 0.38, 0.74 | 1.05, 0.42, 0.89 |
| a worker sealed: half, 90%, last | 0.21, 0.55, 0.71 | 0.18, 0.31, 0.32 | 0.21, 1.02, 1.21 | 14.81, 14.91, 14.91 |
| a worker agreed on the bids: half, 90%, last | 0.82, 0.85, 1.02 | 0.52, 0.58, 0.80 | 1.33, 1.36, 1.58 | 15.00, 15.03, 15.10 |
| a worker computed: half, 90%, last | 3.27, 3.71, 3.74 | 2.88, 3.47, 3.50 | 3.64, 5.44, 5.47 | 17.15, 21.71, 21.79 |
| a worker answered all its parties: half, 90%, last | 4.05, 4.17, 4.31 | 3.90, 4.09, 4.22 | 5.96, 6.10, 6.17 | 22.69, 22.82, 22.89 |
| a machine's parties all had results: half, 90%, last | 4.40, 4.60, 4.89 | 4.20, 4.34, 4.92 | 6.16, 6.57, 6.97 | 22.48, 22.81, 22.94 |
| a party's results: typical, slowest 1% | 4.16, 4.62 | 3.92, 4.22 | 5.88, 6.27 | 22.30, 22.68 |
| a bid's receipts: typical, slowest 1% | 0.16, 2.45 | 0.15, 2.40 | 0.15, 2.94 | 0.15, 13.05 |
| bids unsaved; of those, due 1 s or more before the close | 11,944; 4,497 | 465; 0 | 0; 0 | 0; 0 |
| the close moved by, s | 0.0 | 0.0 | 0.0 | 14.6 |
| rush: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 20, 12, 34, 0, 3, 30%; 9, 5% | 19, 10, 34, 0, 3, 33%; 5, 6% | 19, 8, 33, 1, 4, 35%; 5, 6% | 19, 8, 33, 1, 4, 36%; 6, 6% |
| agreeing: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 12, 4, 21, 0, 3, 60%; 5, 1% | 12, 5, 18, 0, 3, 62%; 2, 2% | 6, 3, 17, 0, 4, 72%; 1, 1% | 5, 3, 18, 0, 5, 68%; 2, 0% |
| clearing: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 21, 7, 23, 0, 2, 46%; 20, 0% | 21, 8, 23, 0, 3, 45%; 17, 0% | 16, 5, 21, 0, 4, 54%; 13, 0% | 14, 5, 27, 0, 4, 50%; 9, 0% |
| delivery: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 21, 12, 20, 1, 2, 44%; 19, 4% | 22, 12, 21, 1, 3, 42%; 19, 3% | 19, 10, 17, 1, 3, 50%; 15, 4% | 22, 8, 27, 0, 4, 39%; 20, 1% |
| a usual shard, s: computing, hops, waiting longer for peers, for triples | 0.36, 1.05, 0.89, 0.00 | 0.54, 1.05, 0.67, 0.00 | 0.43, 1.05, 0.74, 0.00 | 0.32, 1.05, 0.67, 0.00 |
| a usual shard: bids against the mean, exchanges, stolen from its slowest machine | 0.99, 35, 1% | 1.01, 35, 5% | 1.00, 36, 0% | 0.99, 35, 2% |
| the last shard, s: computing, hops, waiting longer for peers, for triples | 0.47, 1.05, 1.10, 0.14 | 0.67, 1.05, 1.14, 0.00 | 0.65, 1.05, 2.33, 0.00 | 0.61, 1.05, 4.94, 0.00 |
| the last shard: bids against the mean, exchanges, stolen from its slowest machine | 1.03, 35, 7% | 1.01, 35, 17% | 1.00, 35, 43% | 0.99, 35, 51% |
| the last player: half and 99% of its parties, s; stolen from it | 4.60, 4.75; 5% | 4.08, 4.17; 3% | 5.88, 6.42; 0% | 22.38, 22.61; 3% |

**The run does not count**, since its first round lost timely bids. It misses both targets, of 3 s for results and 0.5 s for receipts, though the hosts withheld only 3%.

### Where a usual round's 4.9 s go
| | seconds | the limit | the machines were |
| --- | --- | --- | --- |
| agreeing | 0.5 to 0.8 | 0.15 | waiting for the one worker of 40 that had most sheets left to take at the close |
| a usual shard's clearing | 2.3 | 1.05 | waiting: 1.05 s for hops, and 0.7 to 0.9 s more for the slowest of four peers at each exchange. A stream computed for 0.4 to 0.5 s |
| the last shard | 0.5 to 0.6 more | 0 | waiting for one VM |
| delivery, to the typical party | 0.4 | 0.03 | half busy, cutting extracts and writing them |
| the last party | 0.7 to 1.0 more | 0 | waiting for a busy player, or for a lost packet: a worker resends 130 to 360 a second then |

No line was over a fifth full, and no disk over 6% busy. So the machines mostly wait, and for each other: with two operators dead, every step needs all five others.

### Why the last were last
- **The last shard had a slower machine** in rounds 2 to 4. Its VM lost 17, 43 and 51% of its time to its host. In round 1 it made 26 million triples late and sent 92 MB, against 65. The shards' bids differ from the mean by 4% at most.
- **The last to seal** was such a VM too. In round 1 one had taken 131,876 of its 141,133 sheets at the close, and needed 0.7 s for the rest.
- **Slow receipts go by shard.** In round 3, four shards had next to none over 0.5 s. Three of the other four had a VM that lost 9 to 50% of its time in the rush.
- **The unsaved bids of round 1 were all one player's**, whose VM was 82% busy and whose tasks waited up to 0.43 s for a thread. The five other players of that shard lost none.
  Parties are dealt to 48 players and to 8 shards by their numbers, so each player has one shard's. That is why [3100](3100-nation-under-real-quotas.md#run-6) could take a player's loss for a shard's. Round 2's two players shared a shard whose worker lost 23%.
- **The kill.** The shard moved after 1.0 s. The spare read its mirror for 4.6 s, and recovered for 3.1 s more. The close moved by 14.6 s, and no bid was lost.
  The spare then cleared in 5.8 s, while it made 169 million triples and checked two old records. Another shard was later still, because of its VM.
- No healthy worker was silent for over 1.1 s, and no shard moved without cause.

## On 16 cores an operator, beside two liars
Both runs had 3d579b61's code, with a few more lines in the logs, and 64 players. **On VMs of two cores the first round did not end**: [4111](4111-lag-is-no-death.md#on-real-machines-the-moves-ended-and-the-stop-did-not) says why.

The table is of VMs of four cores, with our processes held to two of them. Its shares and its limit count all four. On two, a worker's processor time takes 1.25 to 1.4 s, so the limit is 1.4 to 1.6 s. Every result was right.

| | first round | second | third | fourth, with the kill |
| --- | --- | --- | --- | --- |
| **from the close to the last party, s** | **6.73** | **4.53** | **4.19** | **52.53** |
| the limit, s, and the multiple of it | 1.23; 5.5 | 1.23; 3.7 | 1.23; 3.4 | 1.80; 29.1 |
| a usual worker's exchanges, MB and CPU-s | 35, 72, 2.8 | 35, 65, 2.8 | 35, 66, 2.5 | 35, 99, 6.5 |
| the least time for each, s | 1.05, 0.41, 0.70 | 1.05, 0.37, 0.69 | 1.05, 0.38, 0.63 | 1.05, 0.57, 1.62 |
| a worker sealed: half, 90%, last | 0.21, 0.57, 0.78 | 0.16, 0.28, 0.28 | 0.08, 0.28, 0.28 | 0.18, 0.19, 0.28 |
| a worker agreed on the bids: half, 90%, last | 0.97, 0.99, 1.25 | 0.40, 0.47, 0.74 | 0.34, 0.41, 0.46 | 0.50, 0.55, 1.02 |
| a worker computed: half, 90%, last | 3.40, 4.85, 4.89 | 2.95, 3.38, 3.43 | 2.60, 3.00, 3.02 | 10.90, 18.86, 18.96 |
| a worker answered all its parties: half, 90%, last | 5.47, 5.65, 6.12 | 3.97, 4.10, 4.27 | 3.60, 3.71, 3.74 |  |
| a machine's parties all had results: half, 90%, last | 5.98, 6.36, 6.73 | 4.19, 4.46, 4.53 | 3.95, 4.09, 4.19 | 52.17, 52.36, 52.53 |
| a party's results: typical, slowest 1% | 5.56, 6.25 | 3.90, 4.21 | 3.51, 3.84 | 51.87, 52.23 |
| a bid's receipts: typical, slowest 1% | 0.15, 2.02 | 0.15, 3.58 | 0.15, 0.88 | 0.14, 1.16 |
| bids whose receipts took over 0.5 s, due early, in the last 30 s, in the last 3 s | 0; 4,672; 668,487 | 561,833; 0; 536,180 | 54,169; 11; 287,253 | 59,468; 0; 286,046 |
| bids unsaved; of those, due 1 s or more before the close | 489; 0 | 0; 0 | 0; 0 | 29,142; 2,272 |
| the close moved by, s | 0.0 | 0.0 | 0.0 | 0.0 |
| rush: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 19, 10, 34, 0, 5, 32%; 8, 3% | 18, 9, 34, 0, 4, 34%; 6, 3% | 19, 7, 35, 0, 2, 36%; 7, 3% | 19, 7, 36, 0, 2, 35%; 7, 4% |
| agreeing: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 15, 5, 21, 0, 4, 54%; 15, 1% | 13, 5, 17, 0, 4, 61%; 2, 2% | 12, 4, 16, 0, 3, 65%; 2, 2% | 12, 4, 20, 0, 2, 62%; 2, 1% |
| clearing: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 16, 4, 19, 0, 5, 55%; 16, 0% | 20, 6, 21, 0, 4, 50%; 17, 0% | 21, 5, 21, 0, 3, 51%; 19, 0% | 11, 4, 29, 0, 3, 52%; 4, 3% |
| delivery: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 16, 9, 19, 1, 5, 51%; 21, 3% | 19, 11, 19, 1, 2, 47%; 18, 4% | 19, 11, 20, 1, 2, 48%; 17, 3% | 6, 3, 25, 1, 2, 63%; 0, 6% |
| a usual shard, s: computing, hops, waiting longer for peers, for triples | 0.44, 1.05, 0.74, 0.00 | 0.47, 1.05, 0.80, 0.00 | 0.47, 1.05, 0.54, 0.00 | 1.76, 1.05, 7.48, 0.00 |
| a usual shard: bids against the mean, exchanges, stolen from its slowest machine | 0.98, 35, 5% | 1.01, 35, 0% | 0.98, 35, 9% | 0.99, 35, 5% |
| the last shard, s: computing, hops, waiting longer for peers, for triples | 0.59, 1.05, 1.94, 0.14 | 0.57, 1.05, 1.15, 0.00 | 0.30, 1.05, 1.13, 0.00 | 2.12, 1.05, 15.08, 0.00 |
| the last shard: bids against the mean, exchanges, stolen from its slowest machine | 0.98, 35, 0% | 1.04, 35, 0% | 0.98, 35, 1% | 0.99, 35, 12% |
| the last player: half and 99% of its parties, s; stolen from it | 5.59, 6.19; 4% | 4.03, 4.26; 24% | 3.65, 3.91; 0% | 52.10, 52.30; 5% |

- **The first three rounds count**: every timely bid was saved, and no close moved. They miss both targets.
- **Half the cores were no slower.** A worker uses 1.1 cores in the rush and in the clearing, and the rest of a VM went to its tunnel. Liars give receipts and seals, so here the slowest two of seven are not waited for until the clearing.
- **Slow receipts are of two kinds.** Most were due in the last 3 s, when a pressed worker puts off its signatures. The others were due in a round's first 15 s, or 40 s in the second round, which fills the reserve of triples for a burst. All parties then fetch their listings too.
- **The kill was the hardest case that we found: 52 s, and 2,272 timely bids lost.** Since the liars serve, the shard moved only after 6 s, and the close stood. But no clearing can do without the fifth honest operator.
  Its other workers took 2.8 s to get the lost worker's bids from their peers, and then 7 s to compute. The spare had one thread for its links and its intake, and took 14 s for its mirror and 19 s more for the sealed books, while it checked three old records.
  The lost bids were due in the last 1.4 s, at six of that shard's eight players, whose parties had all just lost a link. We did not trace them.

## The second table: 1680818f, on 32 cores an operator
This is question 4, with 64 players and two operators dead. It has the mends of [4111](4111-lag-is-no-death.md), but not the later reshaping of the workers. Every result was right.
It took three starts. In the first, the slices of the load raced to tell the operators what to expect, and one failed, so now only one tells them. The second was our slip: the old nodes were still running.
The machines of questions 2 to 4 took 385 core-hours.

| | first round | second | third | fourth, with the kill |
| --- | --- | --- | --- | --- |
| **from the close to the last party, s** | **5.64** | **4.83** | **5.55** | **34.24** |
| the limit, s, and the multiple of it | 1.23; 4.6 | 1.23; 3.9 | 1.23; 4.5 | 1.23; 27.8 |
| a usual worker's exchanges, MB and CPU-s | 35, 68, 3.0 | 35, 65, 2.9 | 35, 66, 3.0 | 35, 67, 2.9 |
| the least time for each, s | 1.05, 0.39, 0.75 | 1.05, 0.37, 0.74 | 1.05, 0.38, 0.74 | 1.05, 0.38, 0.72 |
| a worker sealed: half, 90%, last | 0.31, 0.41, 0.61 | 0.11, 0.21, 0.21 | 0.11, 0.31, 0.31 | 27.51, 27.61, 27.61 |
| a worker agreed on the bids: half, 90%, last | 0.69, 0.76, 1.08 | 0.33, 0.38, 0.69 | 0.46, 0.52, 1.12 | 27.70, 27.75, 27.81 |
| a worker computed: half, 90%, last | 3.18, 4.44, 4.49 | 2.68, 3.41, 3.46 | 3.03, 4.15, 4.23 | 29.80, 32.03, 32.11 |
| a worker answered all its parties: half, 90%, last | 4.78, 4.88, 5.24 | 4.00, 4.20, 4.26 | 4.82, 4.96, 5.23 | 33.14, 33.40, 33.44 |
| a machine's parties all had results: half, 90%, last | 5.27, 5.51, 5.64 | 4.30, 4.45, 4.83 | 5.08, 5.38, 5.55 | 33.13, 33.39, 34.24 |
| a party's results: typical, slowest 1% | 4.86, 5.36 | 3.91, 4.62 | 4.70, 5.37 | 32.65, 33.59 |
| a bid's receipts: typical, slowest 1% | 0.15, 2.38 | 0.16, 2.21 | 0.16, 2.65 | 0.16, 24.67 |
| bids whose receipts took over 0.5 s, due early, in the last 30 s, in the last 3 s | 423; 22,762; 578,637 | 246,440; 4; 419,637 | 31,303; 1,431; 607,005 | 222,399; 8; 400,695 |
| bids unsaved; of those, due 1 s or more before the close | 1,567; 0 | 0; 0 | 1,893; 0 | 0; 0 |
| the close moved by, s | 0.0 | 0.0 | 0.0 | 27.2 |
| rush: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 21, 13, 33, 0, 6, 26%; 9, 5% | 20, 11, 34, 0, 4, 31%; 6, 5% | 21, 10, 33, 0, 5, 31%; 6, 5% | 21, 9, 34, 0, 4, 31%; 6, 5% |
| agreeing: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 14, 6, 21, 0, 7, 52%; 9, 2% | 15, 6, 19, 0, 3, 56%; 2, 3% | 11, 4, 18, 0, 7, 59%; 2, 2% | 5, 3, 18, 0, 3, 72%; 2, 0% |
| clearing: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 16, 6, 21, 0, 5, 52%; 16, 0% | 19, 7, 22, 0, 4, 49%; 17, 0% | 17, 6, 20, 0, 5, 52%; 15, 0% | 16, 5, 23, 0, 2, 55%; 13, 0% |
| delivery: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 18, 11, 16, 1, 4, 50%; 16, 4% | 20, 12, 20, 1, 4, 44%; 17, 3% | 18, 10, 18, 1, 5, 49%; 14, 3% | 20, 9, 25, 0, 3, 43%; 18, 1% |
| a usual shard, s: computing, hops, waiting longer for peers, for triples | 0.36, 1.02, 0.71, 0.15 | 0.48, 1.05, 0.70, 0.00 | 0.46, 1.05, 0.88, 0.00 | 0.41, 1.05, 0.55, 0.00 |
| a usual shard: bids against the mean, exchanges, stolen from its slowest machine | 1.00, 35, 1% | 1.01, 35, 1% | 0.98, 35, 0% | 0.99, 35, 2% |
| the last shard, s: computing, hops, waiting longer for peers, for triples | 0.56, 1.05, 1.99, 0.05 | 0.54, 1.05, 1.45, 0.00 | 0.46, 1.05, 2.02, 0.00 | 0.59, 1.05, 2.64, 0.00 |
| the last shard: bids against the mean, exchanges, stolen from its slowest machine | 1.00, 35, 38% | 0.99, 35, 4% | 1.04, 35, 47% | 1.02, 35, 12% |
| the last player: half and 99% of its parties, s; stolen from it | 4.78, 5.23; 0% | 4.65, 4.77; 65% | 5.16, 5.35; 41% | 33.62, 33.82; 57% |

- **The first three rounds count**: every timely bid was saved, and neither a close nor a shard moved. They miss both targets, and are no faster than the first table's. Nothing on the path from the close to the results had changed.
- **The unsaved bids were all one player's**, whose VM lost 44 and 34% of its time to its host. They were due in the last 0.44 and 0.63 s.
- **The kill lost no bid, and moved the close by 27 s**, against 15 s before. The spare took 4.2 s for its mirror and 11.3 s more to recover the round's intake. Its VM had lost 35% in the rush.

## What still stands in the way
The figures are of the second table's first three rounds, worst first.

| | what shows it | what might remove it |
| --- | --- | --- |
| **Even a usual shard ends too late** | Half of the workers had computed after 2.7 to 3.2 s, which leaves nothing of the 3 s. Its clearing is 1.05 s of hops, 0.7 to 0.9 s of waiting for the slowest peer, and 0.4 to 0.5 s of computing | fewer exchanges, since each costs 50 ms here and not 30 |
| **One slow VM of 40 holds up everybody** | The last shard ended 0.8 to 1.3 s after the usual one, with 1.5 to 2.0 s of waiting for peers. In rounds 1 and 3 its slowest VM lost 38 and 47%. In round 2 it lost 4%, and we found no cause | machines of one's own; or releasing each shard's results without the others', which changes what an operator signs |
| **Delivery** | The typical party had its results 0.4 to 0.5 s after the last shard, and the last party 0.8 to 0.9 s later. The last player lost 65 and 41% in rounds 2 and 3. A worker lost 450 to 990 packets a second then | Neither design of [3101](3101-whose-time-the-delivery-is.md) was built. The workers are half idle then, so we expect little from cutting extracts ahead |
| **Receipts in the rush** | 420,000 to 610,000 bids of the last 3 s waited over 0.5 s. Our processes used 21% of a VM then, the kernel 10 to 13% and the tunnel 33% | a network card; checking signatures on another thread |
| **Receipts early in a round** | 246,000 bids of round 2's first 35 s waited as long, while the reserve of triples was filled and all parties fetched their listings | filling it more slowly |
| **A spare takes 15 to 50 s** | the three kills above | keeping its mirrors parsed, and checking old records only after the round |
| **Starved workers are dialled to a stop** | question 2's run, and an expected failure in `redialling.rs` | a budget for a bidder's calls near a close |

The last column is untried.

## A thousand machines
This is question 5, at 1680818f: Region in two rounds of 60 s, posted, without quotas. Each operator had 140 workers on VMs of one core, and its control node on one of four. Thirteen more played the parties.
Two operators lied, and every two machines were 60 ms apart, an operator's own too. The limit does not count the hops between those. It is one run, and took 323 core-hours, over half of them while the machines started.

|  | round 1 | round 2 |
| --- | --- | --- |
| **from the close to the last party, s** | **3.73** | **3.68** |
| the limit, s, and the multiple of it | 0.78; 4.8 | 0.78; 4.7 |
| a usual worker's exchanges, MB and CPU-s | 20, 2, 0.1 | 20, 2, 0.1 |
| the least time for each, s | 0.60, 0.01, 0.13 | 0.60, 0.01, 0.11 |
| a worker sealed: half, 90%, last | 0.52, 0.72, 0.82 | 0.52, 0.72, 0.93 |
| a worker agreed on the bids: half, 90%, last | 0.85, 0.89, 1.02 | 0.89, 0.93, 1.03 |
| a worker computed: half, 90%, last | 1.87, 2.08, 2.99 | 1.91, 2.02, 2.96 |
| a worker answered all its parties: half, 90%, last | 3.12, 3.18, 3.24 | 3.07, 3.14, 3.25 |
| a machine's parties all had results: half, 90%, last | 3.62, 3.71, 3.73 | 3.53, 3.65, 3.68 |
| a party's results: typical, slowest 1% | 3.54, 3.70 | 3.46, 3.63 |
| a bid's receipts: typical, slowest 1% | 0.12, 0.16 | 0.12, 0.24 |
| bids unsaved; of those, due 1 s or more before the close | 0; 0 | 0; 0 |
| the close moved by, s | 0.0 | 0.0 |
| rush: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 8, 3, 20, 1, 1, 68%; 0, 2% | 8, 3, 20, 1, 1, 68%; 0, 2% |
| agreeing: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 6, 2, 23, 0, 2, 67%; 0, 0% | 7, 2, 23, 0, 2, 66%; 0, 0% |
| clearing: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 9, 3, 23, 0, 5, 59%; 2, 0% | 9, 3, 24, 0, 6, 57%; 1, 0% |
| delivery: computing, kernel, other programs, waiting for a disk, stolen, idle; line, disk | 6, 3, 23, 0, 5, 63%; 0, 0% | 6, 3, 23, 0, 5, 63%; 0, 0% |
| the first shard, s: computing, hops, waiting longer for peers, for triples | 0.05, 0.57, 0.11, 0.00 | 0.05, 0.54, 0.08, 0.00 |
| the first shard: bids against the mean, exchanges, stolen from its slowest machine | 0.90, 19, 6% | 0.75, 18, 3% |
| a usual shard, s: computing, hops, waiting longer for peers, for triples | 0.04, 0.60, 0.13, 0.00 | 0.08, 0.54, 0.27, 0.00 |
| a usual shard: bids against the mean, exchanges, stolen from its slowest machine | 0.92, 20, 5% | 1.03, 18, 7% |
| the last shard, s: computing, hops, waiting longer for peers, for triples | 0.13, 0.60, 0.48, 0.69 | 0.14, 0.60, 0.54, 0.59 |
| the last shard: bids against the mean, exchanges, stolen from its slowest machine | 1.20, 20, 14% | 1.18, 20, 18% |
| the last player: half and 99% of its parties, s; stolen from it | 3.64, 3.72; 8% | 3.52, 3.65; 8% |

**They do: in 3.7 s, with all 2,002,980 bids saved and every result right.** No node ended, and a worker needed 407 MiB at most.

- **It is slower than seven workers on one machine**, which take 2.0 s. A shard has only 7,000 bids, so there is nothing to gain, and the last of 140 is waited for. A bid costs 4.8 ms of processor time, twice what it did on 483 workers.
- **The last shard ended 0.9 s after 90% of the workers.** It had a fifth more bids than the mean, and waited 0.6 to 0.7 s for triples. Its slowest VM lost 14 and 18%.
