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

## The run again
`far-overload` at the full load on 1539745, with all processes on 12 cores of their own, the cheaters' too. Other work ran on the machine's other cores, and its host took some time from these.
Seconds from the close to the last result:

| round | 0 | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| without cheaters | 1.72 | 1.75 | 1.58 | 1.56 | 1.60 | 1.57 | 1.45 |
| with two flooding | 2.85 | 2.24 | 2.41 | 2.21 | 2.31 | 3.38 | 2.17 |
| again | **5.38** | **3.90** | 2.02 | 2.37 | 2.54 | 3.34 | 2.15 |

Round 2 has this finding's flood, which now adds 0.4 to 0.8 s. But two rounds of the second run passed the 2 s, by other floods. In those the host took 22% and 13% of the cores' time, and in the first run at most 3%.
So the promise is not shown. No sheet that left its client 1 s before the close was refused. All three runs broke `timely`, since the one process that plays all bidders fell behind.
One more run came before these, and gave no figures, because of an error in its script.

## What it cost
One byte for each sheet and peer. A worker that loses its disk after it has fetched a window's sheets gets those again at an eighth of the pace. We did not time that.
