# Nation under real quotas

## The questions, written before any machine was borrowed
[2500](2500-where-nations-time-goes.md) left no run that counts: the parties had no quotas, and starved players left bids unsaved. A busy machine of 32 cores shows a profile, and no wait.

1. **A quarter of Nation, on two workers an operator.** Do the default quotas serve such a market? How much of the delivery is the workers', how much the line's, and how much the players'?
   Is a slow VM slow in every round, and do its own timers show that, so that its operator could tell? Each worker has Nation's load, so this is the smallest cluster that can say.
2. **Written after that run: the same, with a spare for each operator.** Are later rounds as fast as the first once their pages are touched beforehand? What is left of the players' share?
   Does a worker that other programs keep slow lose its shard, and is the next round then as fast as any? Fresh pages and busy hosts cost what they do only on these VMs.
3. **Do 980 workers still clear a round as processes, under real quotas and with two liars?** They need about 70 GB, so each operator gets one VM of eight cores.
   **Written after that run failed:** all of an operator's 140 shards shared one tunnel there. Do they clear a round on one VM of 32 cores, on loopback?
   **Written after that one ran out of memory:** and with three VMs of eight cores for each operator?
4. **Written after that had cleared its round: do 1,000 separate machines clear Region, with every result right, in 10 s?** Workers that share a tunnel and its losses cannot say.
   It takes 980 workers of one core, seven control nodes and thirteen players, for two rounds of 60 s.
   **No more than 500 machines could be had**, so the question is put to 483 workers, seven control nodes and ten players.
5. **Does Nation count now, and does it get its results in 3 s?** Three rounds on eight workers of four cores and a spare for each of five operators, and a third operator's worker killed in the rush of a fourth.
   Only all 40 workers show what the slowest of them costs. **Then the same on half the cores, beside two liars.**

## The method
`benchmarks/large.py`, as in 2500: posted loads, clients that choose their versions and follow by `miles`, and everyone 60 ms apart. An operator's own machines are 2 ms apart, but for run 4. A player has 2,080 parties on four cores.
It signs each sheet when it is due, keeps its disks in memory, and from run 2 on [shares its checks of signatures](3101-whose-time-the-delivery-is.md). Nation is `nation.py --seed 7303 --rounds 4`, in rounds of 120 s.

**Quotas.** A default quota depends on who else is admitted. So the slices derive their parties' keys from an administrator's, and slice 0 admits the whole market as `admin admit` would.

## Every run
| | market; an operator's workers; faults | commit | last party, s, by round | receipts, p99, s | bids unsaved |
| --- | --- | --- | --- | --- | --- |
| 1 | a quarter; 2 of 4 cores; two dead | 2e95a1e9 | 2.84, 3.62, 4.31 | 0.74, 0.42, 3.22 | 0, 0, 929 |
| 2 | the same with a spare, and one worker slowed | 09e5afa3 | 3.71, 3.79, 3.15 | 0.94, 0.61, 15.9 | none |
| 3 | a fiftieth; 140 as processes, no quotas, no delay; two lying | 09e5afa3 | 37.7 | 0.36 | none |
| 4 | **Region; 69 of 1 core, 500 machines in all**, no quotas; two lying | 09e5afa3 | **4.15, 2.79** | 0.35, 0.36 | none |
| 5 | Nation; 8 of 4 cores and a spare; two dead | 25a13c00 | 4.6, and then the players gave up | 0.3 to 1.3 by player | not known |
| 6 | **the same**, with quotas cut for 600 s | 2de5dac2 | **7.44, 4.78, 10.35** | 4.8, 3.0, 28 | 47,283; 0; 12,819 |
| | its fourth round, with a third operator's worker killed 2 s before the close | | 34.6 | 19.6 | none |
| 7 | **Nation; 8 of 2 cores** and a spare; two lying | 2de5dac2 | about 18, and then **rounds stopped** | 5 | not known |

**Nation misses its targets, and no run of it counts.** Of run 6's first three rounds, only the second saved every timely bid. Every result was right in all runs that ended. Those of runs 5 and 7 were not checked. The clusters took 431 core-hours.

## Run 6
| seconds after the close: half, 90% and the last of the machines | first round | second | third | fourth, with the kill |
| --- | --- | --- | --- | --- |
| sealed | 0.48, 1.69, 1.98 | 0.18, 0.52, 0.69 | 0.28, 1.09, 1.19 | 20.0, 20.1, 20.2 |
| agreed on the bids | 2.01, 2.12, 2.25 | 0.78, 0.82, 1.14 | 1.31, 1.43, 1.82 | 20.3, 20.4, 20.6 |
| computed | 5.00, 5.92, 5.98 | 3.01, 3.76, 3.81 | 4.39, 7.64, 7.68 | 23.5, 30.3, 30.4 |
| workers have answered | 6.31, 6.55, 6.70 | 4.15, 4.34, 4.49 | 8.33, 8.59, 8.75 | 33.1, 33.9, 34.5 |
| **parties have results** | 6.76, 7.09, **7.44** | 4.40, 4.67, **4.78** | 8.71, 9.18, **10.35** | 33.0, 33.9, **34.6** |
| the limit: 6 hops and 35 exchanges | 1.23 | 1.23 | 1.23 | |
| a bid's receipts: typical, slowest 1% | 0.19, 4.82 | 0.17, 3.03 | 0.19, 28.1 | 0.18, 19.6 |
| unsaved, though due 1 s or more before the close | 16,626 | 0 | 640 | 0 |
| rush, of the workers' cores: computing, other programs, stolen, idle | 29, 23, **19**, 28% | 25, 27, **9**, 39% | 25, 24, **18**, 33% | 25, 25, 17, 33% |
| clearing, the same | 21, 16, 18, 45% | 23, 18, 8, 51% | 15, 16, 20, 48% | 15, 21, 14, 49% |
| clearing: of the line, of the disk | 15, 0% | 17, 0% | 9, 0% | 7, 0% |
| stolen from the last shard's slowest VM | 49% | 50% | 63% | 18% |
| a player's wait for a thread, slowest 1% | 0.07 | 0.04 | 0.04 | 0.14 |

- **The limit that we met is the hosts'.** Neither lines nor disks were near theirs. The same work took a worker's streams 1.3 s on a VM that lost nothing, and 6 to 8 s on one that lost half or more. The quickest shard cleared in 1.7 s.
- **We probably made it worse.** To save time, run 7's 111 machines were started and run beside this one. Its start-up fell on rounds 1 and 3. Run 5 had the same VMs to itself. It lost 9% to the hosts in its first round, and had agreed at 0.38 s and computed at 3.43.
  But in its second it lost 12%, and took 1.35 and 7.45 s. So the hosts were busy anyway. Do not run two at once again.
- **Bids were lost by shard, and no longer by player**: 33,915 of the first round's in one shard, whose slowest VM lost half of its time. The tunnel takes as much as the worker does. We take it that those sheets were not read before the close, and did not trace them.
- **Agreement.** 2500 asked whether the new intake or slower VMs had made it later. On VMs that lose under 5% it takes 0.24 s, so it is the VMs. With two dead, the most starved of 40 workers seals last, and everybody waits.
- **The third round's receipts** are those of three shards that moved to spares, by a rule that is [gone again](3102-a-slow-machine-and-an-idle-spare.md).
- **The kill.** The shard moved after 0.9 s, and the spare had recovered its intake 11.5 s later. The close moved by 19.9 s, and **no bid was lost**. The spare then took 10 s to compute, while it fetched four old records. It was a VM that had been found slow before.

## Run 7: sixteen cores do not serve it here
Four workers of four cores could not have held 25,000 links each, so there were eight of two. In the rush a worker used 27% of its VM, the tunnel and other programs about 40%, and the host withheld 15 to 19%.

The first round agreed at 2.0 s and had computed at 13.2. Its results came after 15 to 18 s, by player. **The second round's close moved seven times, by 102 s in all, and it was still not agreed a minute after the last.** We ended the run there, before the kill.

- Links between operators had round trips of 3 to 8 s, and lost up to 9%. So too few workers counted as serving, in five shards of eight.
- **The spares seem to have made it worse.** No process died, yet shards moved 29 times, and 112 mirrors were dropped. Each move makes 12,500 parties dial anew and fetches old records, over the same full tunnels.
  A worker that is only starved looks silent to its control node. This is an open fault: overload should cost time, and not feed itself. We have not run it without spares.
- Shard 5 moved at six operators while the parties were getting ready, and at one in run 6. Why that shard is not known.

## Default quotas shrink with the period and with the shards
They are cut so that a round clears in a third of its period, even if every party uses all that it may.

| what one shard's parties may borrow | postings | the busiest shard needs |
| --- | --- | --- |
| Nation, 8 shards, 120 s, 1 Gbit/s | 4,907 | 5,506 |
| the same at 1.4 Gbit/s | 6,732 | |
| the same for 600 s | 40,369 | |
| Region, 140 shards, 60 s | 14 | over 100, for one shipper |

Run 5 had the second of these. A posting was refused in its second round all the same, presumably since parts of the pool are kept for small loans. Nation's rounds last 600 s, so run 6 has the quotas for that (`--quota-period`).
With many shards the defaults serve no busy shipper, which then needs a quota of its own. Runs 3 and 4 therefore had none.

## Many machines
**As processes.** Run 3 took four tries. The first waited for ever on the quota of postings. In the second, an operator's 140 workers shared eight cores and one tunnel: the close moved three times, and nothing was agreed in 100 s.
The third, on one VM of 64 GiB, ran out of memory. With three VMs an operator it cleared. Two thirds of the shards computed in 5 to 9 s, and the rest, which shared one starved VM, in 22. All parties then asked for proofs, which took 14 s more.

**On 500 machines** Region had its results in 4.15 and 2.79 s, against a limit of 0.78.

| seconds after the close: half, 90% and the last | first round | second |
| --- | --- | --- |
| agreed, with siblings 60 ms apart too | 0.48, 0.49, 0.67 | 0.51, 0.53, 0.63 |
| computed | 1.79, 2.55, 3.48 | 1.48, 1.72, 2.24 |
| parties have results | 4.14, 4.15, 4.15 | 2.62, 2.74, 2.79 |

The first round's last shards waited 1.1 to 1.2 s for triples. A bid costs 2.4 ms of processor time here, 15 times what it does on seven workers, since Region is far too small for 69 shards. 1,000 machines remain untried.

## Region against 4760f03e
On one quiet machine, posted, with two liars and no quotas. Three runs of each in turn, on seed 730207. Every result was right.

| | 4760f03e | db924b21 |
| --- | --- | --- |
| results, p99, ms | 2,138; 2,148; 1,816 | 2,136; 2,107; 2,072 |
| receipts, p99, ms | 942; 699; 374 | 406; 402; 439 |
| bids unsaved, of 1,001,212 | 14,653; 10,745; 0 | none |
| the operators' processor time, s | 553; 531; 502 | 491; 483; 491 |
| exchanges | 33 | 39 |

Processor time is 0.92 times the old, against a target of 0.5. The two old runs that lost bids do not count.
