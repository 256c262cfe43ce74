# A bid that counted was missing from the agent's list (finding 232)

**How it showed.** An independent tester saved a bid, had its amendment contested, and sent that again as advised. The repeat came too late. The list and the archive then said `refused`, with no earlier bid,
just as for a party that has none. The party won with the contested bid.

**Cause.** The list has one entry for each slot, and its `earlier` could hold only a bid that was saved. A contested one was rightly taken to outrank those before it, but was not shown itself.
Nor was an earlier bid that was pending or unknown, though it may count too.

**Mend.** The list now leaves out only what cannot count. `earlier` is the last bid that has its receipts, and says whether it is saved or contested. `undecided` has the pending and unknown ones after it.
The page shows them, in its table of results too, and asks again while any is undecided.

**Test.** `the_list_hides_no_version_that_may_count`, in `agent`, gives four versions of one slot each of the 625 mixtures of fates. It fails without the mend. The tester's case now lists the contested bid.
No test checks the page's new words.

**Cost.** A longer list, for slots whose last bid is not saved.
