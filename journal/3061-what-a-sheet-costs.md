# What a sheet costs, and why the door was not rebuilt

## The problem

A sheet was measured at 90 to 100 µs of a worker's time, and a bare loop with real sockets at 26. The plan was one thread with flat state for all bidders' sockets.
The targets on one core were 25,000 sheets a second saved, and 100,000 taken in time.

## Measuring it

A whole client takes 1 ms for a sheet, so clients had always been the bottleneck. `benchmarks/sheets.py` has 10,000 carriers sign beforehand. A tenth of them send half the sheets, and nearly all sheets re-price or withdraw a bid.
Each has a `LastGrant` behind it. Two operators are dead, and every receipt is verified. The prices are noise, and no result is checked. The machines had no counters of instructions, so all figures are processor time.

The first profile had 30 µs a sheet of output keys, which a party's first sheet of the day calls for. The carriers now bid once at the start.

**The cost depends on the rate.** One worker on one core with AVX-512, on a busy machine, before any change:

| sheets a second | parties | µs a sheet |
| --- | --- | --- |
| 110 | 1,000 | 407 |
| 14,000 | 6,000 | 45, in two runs |

So most of the gap to the floor was the fixed cost of beats and wake-ups, which a full core does not pay. At 14,000 a second, with the work just after the close:

| part | µs |
| --- | --- |
| the kernel: writing, reading and `epoll` | 8.6 |
| reading: TLS and frames | 4.4 |
| decoding, room, and answering `LastGrant` | 3.1 |
| the backlog, inspecting, quota and store | 8.6 |
| the peers' sightings and books | 2.9 |
| signatures | 5.4 |
| receipts, with TLS | 4.8 |
| the journal | 2.2 |
| shares | 4.4 |

## Options

| option | verdict |
| --- | --- |
| One thread with flat state | Not built. The door already is one loop with its own `epoll`, and links' tasks took under 1 µs. Flat state could save part of the 4.4, 3.1 and 4.8 only, and 2.5 of those are in rustls |
| Our own TLS records, with the keys in one array | Not built: about 2 µs, for a second record layer |
| Huge pages | [Tried before](800-one-door-on-one-beat.md), with no gain |
| Touch fewer objects for each sheet | Built, and **no gain that a run could show** |

The last is five small changes. A sender borrows the idle writer, where it polled the writing task's future. QUIC's counters and the link's budget hear of no small frame. Admissions are in pages. A party's room is inside its account.
The backlog has one set of signatures. In the profile their functions lost about 2 µs together, and other misses took their place.

## On a quiet machine

Three alternating runs. That processor has no AVX-512, so its signatures cost far more. 30,000 sheets a second came for 8 s, which is more than a core saves.

| | 4760f03e | without the five changes | with them |
| --- | --- | --- | --- |
| timely sheets unsaved, of 240,000 | 227,327; 232,843; 234,244 | 0; 0; 0 | 0; 0; 0 |
| saved a second, while more came than that | 218; 334; 34 | 14,851; 18,738; 22,656 | 16,294; 18,556; 16,194 |
| last receipt after the close, s | | 2.18; 2.56; 1.81 | 2.35; 2.41; 2.00 |

All 240,000 were saved within 10.4 s, which is 23,000 a second. **The target of 25,000 is missed.** The column of 4760f03e is unfair to it, since its clients would have held sheets back and sent them again. The difference is that of [committing first](2202-commit-first-and-check-afterwards.md).

At 100,000 a second for 6 s, one run saved all but 18 of 600,000, with its last receipt 34 s after the close. In the other two about 560,000 had no receipt within 40 s.
That is how a moved close looks to carriers that send nothing again, though the logs were not kept. These runs came before [lag ceased to count as an outage](3020-lag-is-no-outage.md).

## Left

- Without AVX-512, each batch of signatures decompresses its keys again.
- A party's new link cost 0.6 ms, and its output keys 0.36. Neither was worked on.
- The cache of pads holds 4,096 parties. Beyond that a sheet pays about 1 µs to derive them again.
