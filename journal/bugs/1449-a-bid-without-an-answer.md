# Offline, a bid got no answer

**Found by** an independent check of the phone's page.

**How it showed.** Without a network, 9 of about 24 bids were neither pending nor refused.

**Cause.** Each wait before signing had a limit, but the signing had none. It waits for the operators if the range has been lost since, or if the rows drawn of a strict quota do not suffice. We reproduced the second, and not the phone's own run.

**Mend.** Bids by hand, answers and standing bids are all signed by `Bidder::sign`, which gives up after 20 s with 503. It first waits for any signing that is under way, so that 503 still means that nothing was sent.

**Test.** `a_request_that_needs_more_of_a_strict_quota_in_an_outage_is_refused_in_time` (agent).
