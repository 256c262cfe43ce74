# Where Nation's time goes now

## The questions, written before any machine was borrowed
The last run ([3100](3100-nation-under-real-quotas.md)) shared its hosts with a second one, lost timely bids, and stopped at 16 cores. One machine cannot hold Nation's 700,000 links, and has no lines.

1. **On 32 cores an operator, alone, with real quotas and two dead: where does the time of three rounds go?** And where that of a fourth, in which a third operator's worker is killed?
   How long do healthy workers leave their control node without a word, and are they late themselves then, or their packets? It takes 45 workers of four cores, and 48 players.
2. **Written after that run: on 16 cores, beside two liars, do rounds go on now that [lag is no death](4111-lag-is-no-death.md)?** How long are starved workers really silent? And when were the bids due whose receipts are slow?
   The simulator's stalls are a guess at these VMs. It takes 63 workers of two cores, and 64 players, since one of 48 lost bids.
3. **Written after that run had stopped: was it our 16 cores, or the tunnel?** A VM of two cores left its worker half of one. So the same on VMs of four cores, with our processes held to two, as if a network card did the tunnel's work.
4. **What does question 1's run give on the final code**, with 64 players? It takes the same machines as question 3.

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
