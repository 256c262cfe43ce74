# After a change of key, a repeat was signed anew (finding 1931)

**Found by** an independent test of the clients.

**How it showed.** A named bid was saved and withdrawn. The disk was lost, `account recover` made a new folder, and the request was repeated. It was signed anew, and the withdrawn bid won.

**Cause.** Another folder knows a request's sheets by a tag under the party's secret key. `Submission::earlier_outcome` tried only the present key.

**Mend.** It tries the former keys too, for bids and postings alike. The two other readers of such tags did so already. It costs two hashes for each former key and sheet at most.

**Test.** `a_repeat_after_a_recovery_brings_no_withdrawn_bid_back` (client).
