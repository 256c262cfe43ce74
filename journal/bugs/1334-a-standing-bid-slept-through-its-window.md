# After late results, a standing bid confirmed nothing

**Found by** an independent check of recorded runs.

**How it showed.** Three workers were paused until the time for confirming had passed. The close moved, and the standing bid let five offers drop.

**Cause.** The results came while the clock had run ahead of the calendar, so nothing seemed due. The task woke on results and every 10 s, but not on a new calendar.

**Mend.** It goes by the operators' open window ([1333](1333-a-fast-clock-placed-no-standing-bid.md)). It also wakes on each new calendar and on a change to what is followed, and drops whatever it was waiting for.

**Test.** `a_window_that_opens_wakes_the_standing_bids` (agent), with the test of 1333.
