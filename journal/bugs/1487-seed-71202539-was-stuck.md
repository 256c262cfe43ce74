# Seed 71202539 was stuck

**Found by** a sweep of 3,000 seeds ([journal 1210](../1210-the-last-check-of-the-promises.md)). The simulator was then changed, so the seed drew another schedule, and the product was never cleared.

**How it showed.** Round 3 never closed. Operator 0 took over shard 2's journals and still did not serve it.

We ran the seed on the parent of 3328209d, where it fails in the same way.

| second | shard 2, which was added at 7.5 s |
| --- | --- |
| 9.4 | Operator 4's workers are wiped |
| 10.1 | Operator 2 dies for good |
| 10.4 | Operators 4 and 6 begin to rebuild. Operator 6 had an old control disk and a wiped worker. Each needs five peers that have caught up, and there are four |
| 13.6 | Operator 0, whose links are slow, gives the shard to its spare |
| 14.5 | Operator 1's workers are wiped |
| 19.0 | Operator 0's spare gets the journals. A current disk needs four whole peers, and there are two |

**Cause.** The simulator struck a third and a fourth operator, because it asked only whether a rule's first shards had recovered. With three out, the product must wait, and operator 0 was right not to serve.

Its move was by design too. While fewer than five others serve a shard, it goes only to a worker that has reported its mirror. The spare did not go on from that mirror, and rebuilt until the old disk was handed over.

**No saved bid was lost.** No sheet had been sent to shard 2. We let the very same run go on, and started operator 2 again when it was stuck. All bidders had their results within 30 s with nobody's word, and every check passed, for all 12 saved sheets.

**Mend.** None in the product. 3328209d mended the simulator.

**Test.** `three_empty_disks_wait_for_a_dead_operator_and_then_need_nobody` in `lab` stages these faults by script, and has saved sheets in the shard.
