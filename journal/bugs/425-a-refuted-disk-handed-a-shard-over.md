# A refuted disk handed a shard over (finding 125)

**How it showed.** In the simulator, a shard moved to an operator's second worker while two signers of a bid were away. The first worker was put back on a backup, which its witness noticed.
It handed its journals over all the same. With `grace = true` and two cheaters, the new owner then lost the saved bid. Without it, the new owner could have asked to be vouched for.

**Cause.** [Finding 110](410-a-refuted-disk-was-only-unknown.md) was mended only for a worker's own restart. A handover said whether a disk was known to be current, and not whether it was known to be old.

**Mend.** A refuted disk offers no journals, unless its witness has covered them since. A new owner whose own disk is refuted takes none, unless all the disks are known to be current.
Either way it goes on rebuilding from its peers. Records are still handed over, since they prove themselves.

A sibling that was restored *and* rebooted cannot know it. So the request for `bulkhead vouch` now asks about the siblings' disks too.

**Test.** `a_disk_that_its_witness_has_refuted_hands_no_shard_over` in the lab's `old_disks`. The new owner's half has no test of its own.

**Cost.** Such a shard waits for five peers, as it would on the refuted disk itself.
