# 500. First pieces flooded a slow line that all connections share (finding 200)

## How it showed
An independent tester of the mend of [132](432-repeated-requests-filled-a-slow-link.md) put an auditor behind one slow line. At 4 Mbit/s a record of 7 MiB took 156 s and moved 74 MiB. At 2 Mbit/s and below it hardly came.
In the simulator a worker with a new disk had the same fault.

## The cause
The first piece, of a whole MiB, also served to find out who has the record. So it had a short timeout, and was asked of one operator after another, or by a worker of all at once, in every lap.
Further pieces were asked for again on a guess at the line's pace. Every abandoned answer still took its time on the line.

## The mend
A request for a piece with a number from 2^31 up is a *probe*. Whoever stores the record answers with an empty piece. Probes find the sources, which first check that they can open the record. So only the t + 1 copies under way ask for pieces.
Links keep their order, so a probe also shows whether a piece is lost: it is asked for again only if a later probe is answered first, or on a new link. The guesses are gone.
A source has 30 s for a piece. That doubles, up to 480 s, whenever t + 1 operators have been too slow, which cheaters alone cannot bring about.

## The tests
`an_auditor_on_a_shared_slow_line_gets_a_long_record` and `a_new_disk_on_a_shared_slow_line_gets_a_long_record` in `lab/tests/records`. The simulator can now limit a line that all connections share.
`a_new_disk_on_a_line_that_crawls_gets_a_record` shows the doubling, for a worker. No test shows it for a client.
The tester's script, with real processes, once:

| Mbit/s | before | now |
| --- | --- | --- |
| 10 | 46 s, 55 MiB | 17 s, 20 MiB |
| 4 | 156 s, 74 MiB | 41 s, 19 MiB |
| 2 | 339 s, 80 MiB | 77 s, 18 MiB |
| 1 | not in 340 s | 139 s, 16 MiB |

## A line that crawls
At 64 KiB a second an auditor still got no record of six pieces in 900 s. A client took a link for dead if no whole frame came for 12 to 40 s, and then asked again on a new one.
It now counts the bytes of an unfinished frame as a sign of life. A cheater that drips holds only its own link, as it could by answering.

`an_auditor_on_a_line_that_crawls_gets_a_record` failed before that, and passes. For it the simulator has learned to say how much of a frame has come. No frame arrives at another time than before.

## What it cost
The protocol has probes. A fetch takes one more round trip, and its source reads the first piece twice. A slow line still carries three copies, since it looks like a cheater that drips.
A source that answers a probe and sends nothing delays the next by 2 s, and holds one of the three places for 30 s. A cheater could do that before only with a record of several pieces.
