# 2501. A `refound finish` that was killed could keep its node from ever starting

**Seen.** The test that kills each step of a resumption hung once on a busy machine. One control node said "Go on with `bulkhead refound finish`", although that had succeeded.

**Cause.** The last step removes the fence's journal: first its files, and then its folder. A kill between the two left an empty folder, which counted as a fence.
The next `finish` took that for the report of a later disaster, and left it alone.

**Mend.** Only a journal with a record is a fence. No report is written before that record is on the disk.
