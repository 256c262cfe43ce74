# 1406: A weekday that contradicted its date was ignored

**Found by** an earlier test of files as people save them ([787](../787-an-independent-trial-of-files-and-the-board.md)).

**How it showed.** `Mon 4 Mar 2027` was read as 4 March, a Thursday, with no word.

**Cause.** The reader dropped the names of weekdays.

**Mend.** The row is refused, and the message names the true weekday.

**The rest of the report** is that `Status` Covered or `Qty` 3 gets only a note. No list of words can know what a stranger's column means. Every such column is named in the answer's notes, which is what P92 asks, so that stays.

**Test.** `a_weekday_must_be_that_of_its_date` (language), which failed before the mend.
