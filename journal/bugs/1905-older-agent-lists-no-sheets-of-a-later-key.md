# After a key change, an agent of 8ac24a05 gives a stale list as checked (finding 1905)

**Found by** an independent test of later keys and the rolling upgrade. It came with the mend of 1430.

**How it shows.** Under protocol 13 a device is removed. In a round that was open then, a device of the new release withdraws a bid and makes another. An agent of 8ac24a05 in the same account answers 200, shows the withdrawn bid as `saved`, and omits the one that wins. Its list of postings is stale too.

**Cause.** The old `OwnSheets::read` takes a later key's sheet for a forgery, stops reading, and counts that as a finished reading.

**Mend.** The mistake is in a released client, so operators withhold their answer from it. A newer client begins a reading with a cursor that the old one never sends, which needs no new request.
A worker that holds a later key's sheet does not answer the old cursor until the window is agreed. The old agent then says that it cannot check its list.

**Cost.** Such an agent has no list of that round, in which it could not sign anyway.

**Still open.** Once the window is agreed, the old agent's list of that round can still lack sheets. Its results and awards are right. It reads its sheets before it tells a round's results, so to withhold them for good would stop it for good.
No answer can show it a sheet whose signature it cannot check. An account avoids this by upgrading all its devices before it removes one or replaces its code.

**Test.** `an_earlier_release_gets_no_list_of_an_open_window_that_it_would_misread` (client). What is left is in the old binary alone, which CI does not have, so no test is expected to fail.
On real processes, an agent of 8ac24a05 answered 200 with the withdrawn bid before the mend, and 503 after it. After the close it had the right results, and listed the withdrawn bid as `saved`.

**Ended** by [format 13](../2340-one-break.md), which runs no earlier protocol and serves no earlier client.
