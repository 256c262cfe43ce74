# No old close comes back

**How it showed.** The administrators brought a close forward from an hour to five minutes. One honest gateway had lost its control node, and went on
answering with the old calendar. Two cheaters sided with it. A bidder that knew the new close believed the old one again 19 s later.

**Cause.** The client believed the three most recent answers that were equal, and the order of answers says nothing of the order of the log.

**Mend.** Each move and each new schedule raises the total count of moves, which the calendar carries already. Among the calendars on which three operators
agree, the client takes the one with the highest count, and never one with a lower count than it has believed.

**Test.** `nor_do_two_cheaters_that_side_with_it`, in `crates/client/tests/bidder/stale_calendar.rs`.

**Cost.** None. A process that had just started [could still believe those three](434-a-new-process-believed-an-old-close.md).
