# Sheets went again to operators that were only slow (finding 1496)

**How it showed.** In a test with syncs of 2.5 s, ten sheets were sent again 81 times, although two trial cures had timeouts follow the receipts.

**Cause.** A probe went after 2 s, however long receipts took. By the code, the trial cures needed two slow answers within 5 s, and the test's are at least 5.5 s apart.

**Mend.** A probe waits twice as long as that operator's last two receipts took, up to 8 s. One stall does not count.
A first version kept to the schedule's longest pause, and sent 125: that pause is 2 s where windows close by hand.

**Cost.** After two slow receipts, a sheet that a gateway drops waits up to 8 s for its probe.

**Test.** `a_bidder_whose_receipts_take_seconds_soon_sends_each_sheet_once`, in `client`, which failed before. The same finding names a benchmark run that took twice its peers' processor time. That is not explained.
