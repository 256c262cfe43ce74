# Finding 100: some fuzz seeds pass their limit on memory

**This is open.**

**How it showed.** Seeds 26, 113, 115 and 120 of the fuzz tests take more than the 256 MiB that they allow a whole simulated cluster, also when nothing is garbled.

**Cause.** They draw `market` or `capacity` on seven operators. One step of `key_reaching` on wide gates builds about 24 MiB of gates however few its bids are, and all
fourteen streams of the cluster hold theirs at once. No input is believed, and each stream stays within `PENDING_GATES`.

**Why it is not mended.** Relieving the circuit within a step does nothing, since that bound is not reached. A lower bound, or narrower digits, would add exchanges to every
round of those rules. Holding each garbled run against its own calm peak would change the test's limit, and leave the memory as it is. Neither was tried.

**Test.** `the_cluster_of_seed_26_stays_within_memory_when_nothing_is_garbled`, in the lab's `fuzz`, is expected to fail.
