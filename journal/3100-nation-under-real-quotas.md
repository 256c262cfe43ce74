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
   Only all 40 workers show what the slowest of them costs. **Then the same on four workers, beside two liars.**
