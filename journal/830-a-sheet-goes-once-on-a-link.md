# A sheet goes once on a link

## The problem
At 20,000 sheets a second, bidders sent sheets again 4.6 to 7.4 million times in one run ([604](bugs/604-no-collapse-under-overload.md)). Each pending sheet had its own timer, and a publication sent them all again.
The one brake was a guess that an operator which had lately answered was still working through the rest. After a real loss that guess made sheets trickle, a few in each pause.

## Options
| option | |
| --- | --- |
| Never repeat on a link that stays up | Not built. A full queue and a gateway's relay drop frames, and the tests that lose one expect the sheet within the same rush |
| Repeat everything after a long silence | Not built. A paused worker would wake to several copies of the whole backlog |
| **Take a sheet for lost once a later one is answered, and probe a silence with the latest** | This is TCP's RACK-TLP. A worker takes each party's sheets in order, so it needs no new message |

A worker says nothing of a sheet that too few peers have, so a probe of one sheet could hide a lost one for ever. Probes therefore grow. **We first doubled them.** But pauses stop growing at 2 s in a short rush,
and a test with 50 unanswered sheets counted 263 repeats to each operator in 20 s. A probe now has one sheet more than the last, and the test asks for fewer than 50 repeats in 15 s.

An answer to a repeat shows nothing of the sheets that were first sent after it (Karn's rule). Otherwise one needless repeat would make a whole queue look lost.

## Holding sheets back
An overloaded worker says `Busy`, with a number of sheets. The bidder goes by the third lowest, so two cheaters slow nobody. It holds the rest, and those that are released together share a frame.

A sheet that is still held at the agreement should cost the operators nothing. **The first plan was to journal it as usual, and then call it late.** That can be a wrong verdict: a copy of the folder may have sent it.
To read the party's sheets after the close would settle that, but would load the workers while they clear. So a sheet is journaled only when its turn comes. One that a name or a `flush` has put on the disk
is sent after the agreement, and gets its verdict from the operators. The agent always flushes. The planted bug `journaled-sheet-called-late` is the first plan.

## What it gains
Single runs of `benchmarks/overload.py` on a quiet machine, with the workers' new path, sent no sheet again at 7,000, 14,000 or 35,000 sheets a second. They saved 6,484, 4,790 and 5,378 a second, and results
took 2.2 to 2.7 s. We did not run sending once without holding back.

On a busy machine, results at 35,000 then took 13 s. No worker says `Busy` after its close, so the limit kept doubling, and bidders released their sheets into the clearing. The limit now stands still from the close until that moves.

## The other repeats
| what | pauses | |
| --- | --- | --- |
| `Watch` | 250 ms, doubling to 64 s, and from the start at each new link | That was 16 to each operator in a round. It now goes once on a link until shortly before the rush, and once more then |
| V5's question | from 250 ms, for every sheet that waited | It is [repeated only when it is all that a sheet lacks](832-what-a-party-costs.md) |
| appeals | 250 ms to 1 s | Unchanged. A worker forgets one after 5 s, and all as the rush begins |
| the roll call | 1 s | Unchanged. It runs only while no quorum answers, and P39 rests on it |
| a listing that is not there yet | 250 ms to 1 s | Unchanged, and the one that still polls: a bidder that waits for a round to open asks every second |
| digests and pages of listings, pages of results, the log, reservations, readings | double, up to between 2 and 16 s | Unchanged |
| dialling | half as long again each time, up to 2 s | Unchanged |
