# Seed 71202555 was stuck

**Found by** the same sweep as [seed 71202539](1487-seed-71202539-was-stuck.md).

**How it showed.** All seven workers of shard 1 waited to be told that its disks were lost. Nobody had looked whether a saved bid was on them.

**Cause.** We ran the seed on the parent of 3328209d, where it fails in the same way. Shard 1 had been added later. From 42 s operator 1 and operator 3's worker of that shard were both down, so nobody could rebuild it. Shard 0 recovered each time, and the simulator asked after no other. Between 46 s and 56 s it wiped operators 6, 5, 0, 1 and 2, and gave operator 4 an old disk. Operator 3 had not recovered from a wipe at 28 s. No worker said that it had recovered the shard in between. The product was right to wait: empty disks must not outvote missing ones.

**No saved bid was lost**, by luck: no sheet of an open round had been sent to shard 1. We let the very same run go on, and gave the seven words when it was stuck. All results came within 30 s, and every check passed, for all 11 saved sheets. A sheet that was only on those disks would have been gone.

**Mend.** None in the product. 3328209d mended the simulator.

**Tests.** Two scripts in `lab`, each with saved sheets in the added shard. In `all_disks_may_be_lost_in_turn_if_each_waits_for_the_added_shards_too`, neither the status nor the simulator takes such an operator for recovered, and nothing is lost. In `six_disks_that_are_lost_without_that_wait_do_not_outvote_the_seventh`, rounds wait for the administrators, and the last disk then brings every saved sheet back.
