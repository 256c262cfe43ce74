# A control node's old results rotted unnoticed (finding 185)

**How it showed.** An independent tester of the operator's tools flipped a bit in an old volume of results at several control nodes. They restarted and were ready. When another operator replaced its disk and asked for
those results, all of them exited in the same second. With six, the cluster stood still for good.

**Cause.** It is that of [126](426-records-rotted-unnoticed.md), at the control node. Only the last volume was read at the start, nothing checked the others, and damage that a peer's question came upon was fatal.

**Mend.** All volumes are read at the start, and then one of each deployment every minute. A damaged one is fetched from the peers, checked against its certificates, and written anew. A copy of the damaged file is kept.
Until then the node votes and publishes, but is not ready.

The log had the same fault in a node that runs on, though a restart has always checked it. One of its volumes is now read every minute too. Damage there still stops the node, but that one alone, and while the other copies are likely to be whole.
The pieces of a lot that is longer than a frame are checked only at a start.

**Tests.** `old_results_whose_copies_rot_in_turn_are_not_lost` in `control`, and `an_old_volume_that_rots_is_noticed_unasked` in `consensus`.

**Cost.** A start reads all results, a few hundred bytes for each shard of each window. A running node reads about a megabyte a minute. Neither was timed. What the kernel has in its cache is checked there, and not on the disk.
