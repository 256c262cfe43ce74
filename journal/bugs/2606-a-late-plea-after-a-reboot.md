# 2606. A worker asked for the administrator's word after its operator was back

**Seen.** Seed 46000008 is stuck. Three of four operators reboot, and the fourth cheats. An idle worker then begins a shard that a resharding has added, and four seconds later asks for `bulkhead vouch`.

**Cause, from the log.** Nothing shows that this worker's disk is current, and the cheater does not answer, as in [609](609-one-cheater-after-a-power-cut.md).
The simulated administrator had seen all of that operator's nodes up with no plea, and had stopped looking. A real one may do the same. Another operator's worker got the word, and went on.

**Open.** The plea should come at the start, or the word for the control node should cover workers that began with it. Only time is lost.

**Test.** `a_worker_needs_no_word_once_its_operator_is_back_from_a_reboot` is expected to fail. It is only that seed, so a change of timing can hide the bug. It needs a staged test.
