# A replaced control node moved a shard during the outage of others (finding 213)

**How it showed.** The independent tester who found [212](512-no-drain-when-unreachable.md) gave a control node a new disk while three other operators' workers were down. It took a shard from its live worker.

**Cause.** That of 212. The worker did not claim the shard, since too few counterparts answered it.

**Mend.** That of 212.

**Test.** `and_keeps_its_shards_if_its_control_node_gets_a_new_disk` in `control`.

**Cost.** None beyond that.
