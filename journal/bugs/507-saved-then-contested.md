# A bid that was called saved became contested after a restart (finding 207)

**How it showed.** An independent tester of the clients stopped an agent half a second after it had answered `saved`, and bid in another round from a second folder. The restarted agent listed the bid as contested, and archived that. The bid won.

**Cause.** The agent told a fate before its record was synced. The next process found the sheet unsettled, and since the last mend of 116 it then looks for a higher range.

**Mend.** The agent syncs its journal before it tells a fate, in the answer to a bid and in the list of an open round, as `bulkhead bidder` does.

**Test.** `a_bid_that_was_called_saved_is_still_so_after_a_crash` in `agent` fails without the mend.

**Cost.** One more sync before each answer.
