# A plan calls a round kept whose only record is damaged

**Open.** An independent test of the operators' tools found it at f4d25702.

- **Rank:** loss that is not named. **Promise:** P563 ("Nothing is lost that it has not named"). **Script:** `verify/findings/operator/plan_misses_lost_record.py`.
- **What happens:** Four lost disks, two stale survivors, and one flipped bit in the third's record of round 1 of 20. The plan says "kept: rounds 0 to 19", so nobody looks for another disk. The winner is then told that round 1 is lost.
- **Cause:** `read_holdings` in `worker/src/shard/refounding.rs` reads only the latest 16 records. `leave_out_gaps` likewise asks a cold store only for `contents`, and not for the pieces (read, not run).
- **Repeated:** 2 of 2. **Control:** no damage. (`--recent` was not run.)
- **Proposed mend:** Check every record in `report`, or at least those that only one report claims.
