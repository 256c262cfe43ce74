# A kill inside a removal lost a round's results

**How it showed.** An independent check killed the workers after the file of a window's intake journal had gone, and before its folder had. All had synced the record.
None believed it afterwards, none had the sheets, and the rule stopped for good.

**Cause.** A record counts as stored once the intake's journal is gone, and the folder's bare name passed for the journal. The simulator's disk removed a folder in one
step, so it never showed this.

**Mend.** A worker that starts finishes such removals before it believes anything (`worker::shard::disk_check`). A journal with an empty *file* still counts, since that
marks a record which is being fetched. We did not have every listing look into every folder, because a worker keeps a folder for each record for good. For all other
kinds of journal, a bare name and an empty journal mean the same.

The simulator's disk can now stop between the two steps, and seeds from 6,000,000 on draw that fault.

**Test.** `a_crash_of_all_inside_the_removal_of_their_sheets_loses_no_record` in `worker`.

**Cost.** One look at each open window's journals when a worker starts.
