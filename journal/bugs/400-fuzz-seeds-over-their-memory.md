# Finding 100: some fuzz seeds passed their limit on memory

**How it showed.** Seeds 26, 113, 115 and 120 of the fuzz tests took more than the 256 MiB that they allow a whole simulated cluster, also when nothing was garbled.
Seed 26 took 347 MiB.

**Cause.** They draw `market` or `capacity` on seven operators. With few bids on wide gates, `key_reaching` tries up to 31 values of a digit in each step, and it built a whole
network of counters for each value. A gate takes memory however few its lanes are, so each stream held about 24 MiB, and seed 26's cluster has fourteen streams.

**Mend.** The sums of a step are stacked as lanes, and go through one network. So does the choice among them, without which seed 120 still took 263 MiB under one schedule. A stack has at most 524,288 rows, since its routes take memory too, and longer lists go
on as before. The digits, the layers and the results are the same. The limit is untouched.

**Test.** `the_cluster_of_seed_26_stays_within_memory_when_nothing_is_garbled`, in the lab's `fuzz`. All six fuzz tests pass with each of the four seeds, and with 730, 758 and 763, which had failed in the same way.

**Cost.** No exchange. The circuits have a new hash. A stack's routes take up to 12 MiB, which `explain` counts.
