# Nodes said "ready" while the log could not move (finding 308)

**How it showed.** An independent check brought three operators back on empty disks. No round was published, and after 30 s `status` at the others said "ready" and exited with 0.
We reproduced that with 5a4d5fe7 on real processes.

**Cause.** A node was unready only if too few peers *answered*. The three answer, and may not vote until the log has recorded their return, which takes five voters. The wait is right: it is a third fault. The word was wrong.

| option | against it |
| --- | --- |
| Count the peers that say they vote | A peer that votes warily says so too, and its votes count only once all six answer it |
| Watch for entries that wait while the tip stands | Nothing need be waiting, for example if the three have named the wrong folder |
| Be unready whenever a shard lacks five operators | Every deployment and restart has such a moment, and the control node does take its part |
| **The first two together, and a line of its own for the third** | A node is unready for up to a heartbeat after the log has moved again |

The wait is 10 s and 20 round trips, so that a far cluster's usual views do not count. `status` has a `STOPPED` line for a shard that fewer than five serve. The metrics
`shards_without_quorum` and `awaits_administrator` are new, and the second has the command to type as a label.

**Tests.** `nobody_is_ready_while_three_operators_are_on_empty_disks` and `nor_while_the_fifth_operator_waits_for_its_administrators_word` (control) both fail under the planted bug `ready-while-stopped`.
The first also shows the way out: one of the three comes back on its old disk. On real processes `status` now exits with 1.
