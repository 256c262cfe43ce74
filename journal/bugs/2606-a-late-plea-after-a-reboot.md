# 2606. A worker asked for the administrator's word after its operator was back

**Seen.** Seed 46000008 was stuck. Three of four operators' control nodes reboot, and the fourth operator cheats. An idle worker then begins a shard that a resharding has added, and four seconds later asks for `bulkhead vouch`.
The simulated administrator had seen all of that operator's nodes up with no plea, and had stopped looking. A real one may do the same.

**A wrong guess.** We first took it that the worker had rebooted too, so that the word for the control node would have to cover it. The log shows that it never stopped.

**Cause.** The control node got the word at 15.7 s, and the log recorded its incarnation only at 24.0 s, just after the motion that added the shard.
A control node knew that no earlier process had placed a shard only if the shard came after its incarnation. So it could not tell its worker that nobody had served this one, and the worker needed all its peers.

**Mend.** The word says that the disk is current, and a node acts on no block before that is on its disk. So no earlier process has known a shard that the ledger lacks at the word, and the witness now notes that.

**Test.** `the_word_for_a_control_node_covers_the_shards_that_are_added_after_it` (lab) holds the announcement back until a round with the new shard is open. The seed is back among the others.
