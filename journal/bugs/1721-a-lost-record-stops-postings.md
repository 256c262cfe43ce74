# 1721: A record that a refounding has lost stops postings and the list of awards (open)

**Found by** an independent test of the mends.

**How it showed.** One old record was deleted from all disks before the reports. Afterwards a shipper on an empty folder, or on a whole one that 8ac24a05 wrote, got 503 for every posting. A carrier on an empty folder got 503 from `/v1/awards`. 8ac24a05 answered both.

**Cause.** Since the mends of 1326 and 1401, `history::read_until` and `read_missed_rounds` read every round since the admission. No client is told that a round is lost.

**Mend.** None is built. The operators should say that a round is lost. Those mends stay, since a load that is awarded twice is worse.

**Test.** `a_new_folder_can_post_although_an_old_record_is_lost` (cli) is expected to fail.
