# 489. A peer could have the same sheets sent again and again (finding 189)

## How it showed
The independent check of the promises ran `far-overload` at the full load on 12 cores. One of seven floods added 2.5 s to its round, in two runs of two, where P50 allows 2 s.
In that flood each cheater asks for the latest 1,024 sheets, 150 times a volley.

## A cause
A peer's allowance of 32 MiB a second is charged for its request, and not for the answer. Answers had a bound of their own, of 16 MiB a tick by the sheets' weight, which is meant for a peer that recovers.
A cheater could use all of it without end. In the intake's bench, with small sheets, it had 50 MiB read and encoded in each second, on the task that takes bids and closes the window.

## The mend
The intake remembers which sheets it has sent to each peer. Those that it has sent before get only 2 MiB a tick. Beyond that they are left out of an answer, and the others still go.
So a peer gets each sheet once at the old pace, which is all that a close or a recovery usually needs.

## The tests
`a_peer_that_asks_for_the_same_sheets_again_and_again_gets_only_its_share` in `intake` counts the bytes that one peer gets in a second: 50 MiB before, and 6 MiB now.
`repeats_hold_up_no_other_sheet_no_other_peer_and_no_later_tick` guards the honest peers.

**The run on 12 cores was not repeated**, since no cores were free. So nothing shows that this was the whole cause, or that the round now stays within 2 s.
The same flood has other messages, and the cheaters' own processes ran on those cores. `WantPage`, whose flood kept the promise, still has the larger bound.

## What it cost
One byte for each sheet and peer. A worker that loses its disk after it has fetched a window's sheets gets those again at an eighth of the pace. We did not time that.
