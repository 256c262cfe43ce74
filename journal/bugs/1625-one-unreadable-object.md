# 1625: One unreadable object stopped a shard's archiving for good

**Found by** an independent test of the operator's tools.

**How it showed.** Reads of one object gave EIO. The worker never wrote it again, and moved no further window off its disk.

**Cause.** Every error but a missing file counted as an outage of the store, and the keeper gave up its turn at the scrub's error.

**Mend.** An error of a bad sector or checksum is a loss, if the folder itself can still be listed. A worker moves windows whatever becomes of its scrub.

**Test.** `of_the_errors_of_a_read_only_damage_is_a_loss` (cold-store) covers only how errors are told apart.

**Since then.** [1855](1855-an-error-was-taken-for-a-loss.md) has replaced this mend, and has the tests for this case.
