# An agent ended on a full disk, and could not start again (finding 296)

**How it showed.** An independent tester of [the mend of 285](585-an-agent-lingered-after-a-failed-write.md) had a bid pending in an outage, and then filled the bidder's disk for good. The agent ended, and twenty starts failed for want of room.
Nobody resent the bid, which would have won before that mend.

**Cause.** The agent ended at the first failed write, whether or not another could take its place.

**Mend.** After a failed write it tries, each second, to write and sync as much as a start does. It ends once that works. Until then it refuses changes with 500, and resends what is pending.

**Test.** `verify/scenarios/296-an-agent-on-a-full-disk.sh` fails without the mend. In the tester's case the bid wins again.

**Cost.** While the disk stays full, `status` still says `connected`, which is true only of the links.
