# An independent attack on the log and the close

Somebody who wrote none of it attacked the mends of [150](150-time-is-shared-by-the-clock.md) to [156](156-workers-lost-in-turn.md) and
[177](177-a-close-that-is-true.md) to [179](179-timers-in-one-place.md), above all where they meet.

## What broke
**A restart kept a later stage open, and late bids counted.** A later stage's bids answer the results of the one before, so a worker waited half a period
after those results before it let its clock close the window. That wait began anew with each process. We cut the power for 2 s, 30 s before the close of a stage of 100 s.
The rush was whole, so no move was due and none was announced. Bids that were sent 10 s after the close counted. By a reading, three honest operators that restart
one at a time do as well: two seals do not close the others, so two cheaters could pick the moment.

| option | what came of it |
| --- | --- |
| Delete the wait, and count missing results as an outage, so that the log moves the close and bidders are told | Built, and its own tests passed. But three of the kept seeds then ran out of time, all with five stages of about 7 s, and still publishing. Each late stage now needs a move, which costs a second or more, so a schedule catches up slowly. With a period of 2 s it never would |
| Skip the wait if the results are on our disk already | Not built. A shard that has moved has no such disk. And one operator that restarts after late results would seal early, and with two cheaters close the rest |
| **Wait the least time, and not half a period** | Chosen. A restart before the rush is then done waiting by the close, and one in the rush is an outage |

For periods of up to 30 s nothing changes. With longer ones, bidders have 15 s after late results, as after any outage. That time is still not announced.

**One cheater could undo `admin schedule`.** The limits name that command as the cure for a close that wrong clocks have put off by a day. It puts the close back where
it was, and a report named only the close that it was to move. So the old entry, copied from the log, was good again. Seals had met the same trap, and name the count of moves.
Now reports do too.

## What was said wrongly
- The ledger claimed that t + 1 *honest* operators have stored all windows before the backlog. But a worker that is behind closes once t + 1 peers have, and only one of those need be honest.
  We found no loss that takes fewer than three faults, and corrected the comment.
- A window takes bids past its close while the clearing is three rounds behind. The limits now say so.

## What held
| attack | outcome |
| --- | --- |
| A move after five seals are held and no further one would be; a restart on a journal that says "closed"; then the old seals are submitted | The log refuses them, and a sheet that was saved after the move counts. This is now a test in `intake` |
| A move that voids four or five seals, with a sealed operator restarting around it. Two cheaters report false outages, and also void their holds, seal late, seal twice or omit | 16 seeds kept every promise |
| Two running copies of one worker's folder, one of them 2 s old, through two closes and beside a cheater | 8 seeds kept every promise. The copies displaced each other 5 to 8 times |
| Two cheaters flood true claims of seats over a close, with work charged | The log had 8,023 entries, and every bidder was done 30 ms after the close. The copying of an operator's seats is not metered |
| The earlier attack's rebooted worker, replaced control node and outage of one shard, on real processes, and seed 2,036,538 | No harm. The replaced control node refused to start 20 times of 20 |

We read the chain of disks for a way to have an old copy pass as current, and found none.

## A test that rested on luck
`five_hops_and_no_fetch_although_sheets_straddle_the_close` needed a random bid time to fall in a span of 25 ms. Now the bidders' clocks are set so that their sheets leave in it.
Our first try sent them half a hop before the close, and all ten were late: a bidder first asks for the listing. The run with random times stays, as a test of its own.

## Not tried
- The earlier attack's patched cheaters on real processes, and its bidders on slow links.
- By a reading, `admin schedule` does not void seals. If it postpones a window that operators have sealed already, the calendar shows the new close until those seals are in the log.
- By a reading, a close waits for a fourth report if only three honest operators saw an outage, the other two have sealed, and one of the three has a clock that is over 5 s slow.
