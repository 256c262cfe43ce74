# A bid that did not wait for its fate left the agent unprepared (finding 250)

**How it showed.** In the simulator the workers restarted, a bid with `wait_ms=0` was saved, and 20 s later all workers went down. The amendment got 503. The page sends all its bids in that way.
The developer who mended [216](516-a-range-given-up.md) had named this gap, and another showed it.

**Cause.** The agent prepared again only as a part of the request, after it had seen the bid saved.

**Mend.** A task of its own waits for the fates, and prepares again. The request waits for that task as long as it may.

**Test.** `and_so_can_one_whose_request_did_not_wait` in `agent` fails without the mend.

**Cost.** One task for each request, until its sheets have their fates. An outage that begins in the two round trips of that preparation still gives the next bid a 503, and nothing of it is sent.
