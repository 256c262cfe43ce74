# Two processes of one party (finding 116, open)

## How it showed
An attack on [reservations](345-versions-are-reserved.md) found it. One process of a party was running. A second, on another folder, had a bid saved and ended.
The first then amended that bid. The amendment was saved, and the older bid stood. No operator cheated, and nothing failed.

## The cause
Ranges of versions are in the order in which processes reserved them, and a process never learns that a later one has. So all that the later one signed outranks it.
By a reading of the old code, versions from the clock had the same flaw within a window that the first process had already prepared for. But they were renewed
for each window, so a process that had been paused for some rounds was safe, and now it is not.

## Why it is open
We tried a new reservation before each bid, and the amendment then stood. But no bid can then be signed unless five workers answer at that moment, and each
takes two more round trips. Both `resending` tests of `client` failed. The agent, which does all its waiting for operators before it signs, would have to change too.
There was no time to do that and test it. To confirm the present range would take one round trip, and is the mend to try next.
To reserve anew for each window would only bring back the narrower flaw.

## The test
`if_a_process_that_started_later_has_bid_meanwhile`, in `crates/client/tests/bidder/versions.rs`, is expected to fail.
