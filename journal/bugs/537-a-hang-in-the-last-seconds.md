# Disks that began to hang in the last seconds moved no close (finding 237)

## How it showed
The mend of [finding 180](480-disks-that-hang-in-the-rush.md) named this gap, and a developer showed it in the simulator. Three operators' disks hung from 2.9 s before a close until 3 s after it. The bidders came 0.3 s before the close, and could not reserve.
No close moved. Nobody cheated.

## The cause
A commit may wait for 2 s before its worker counts as unable, and a close is put off only by 0.7 s without five that are able. So a hang had to be met 2.7 s before the close, by a probe that came once a second. Nobody looks after the close.

## The mend
The allowance ends 2 s before the close (rule O1). From then on a commit that waits counts at once, like a grant, and so does a ledger that lags, which had the same allowance. In those 2 s there is a probe with each heartbeat, up to the last 0.7 s.

## What it cost
An idle shard makes about six more small syncs in its rush. A close waits while three operators' commits have taken over 0.7 s, and moves if they take over 2 s just then, where it was 4 s.

A hang that begins in the last second can still move nothing, and nor does a crash in the last 0.7 s. To see those, every close would have to wait for word from five operators.

## The test
`even_if_they_only_begin_to_hang_in_the_last_seconds`, in the lab's `outages`, has hangs that begin from 3.5 s to 1.1 s before the close. It fails without the mend.

## What is left is no outage
A developer later tried hangs that begin in the last second, in the simulator, with one seed. One from 0.9 s before the close moved it. Those from 0.8 s, 0.6 s and 0.4 s did not, and bids that new processes gave 0.3 s before the close were refused, and their bidders told so.
No hang cost a bid that was given 0.1 s or more before it began.

This was not given a number. Such a hang takes less than 1 s of the rush, and an outage is one of 2 s (P24). A wait for five operators' word at each close would see it, but would promise a bidder nothing more: a hang that ends just at the close would cost the same bids, and move nothing either.
`disks_that_begin_to_hang_in_the_last_second_cost_no_bid_from_before_it`, in the lab's `outages`, checks that no more than that second is lost.
