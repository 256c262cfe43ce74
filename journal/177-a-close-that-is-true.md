# A close that is true

## The problem
An independent attack found three faults in [120](120-an-outage-moves-the-close.md), and that entry admitted a fourth.

1. A move was announced for the whole window, but a shard that had no outage had sealed already. The simulator now holds every calendar that leaves
   a gateway against the log. It saw a shard sealed 34 s before the close that bidders were told. One of our own old tests did the same by 14 s, and had passed.
2. After a power cut, two cheaters denied the outage while two honest operators were still booting. With a lag of 10 s no sheet was saved.
3. The new close was the median of five proposals, which one wrong clock and two cheaters own. The attack moved a close by a day.
4. A fourth outage counted for nothing. With five in a row, no sheet was saved.

Reading for siblings found two more. Both make a moved close false even with one shard, and we did not run either on the old code.
- A move needed three reports from operators that had not sealed, "so that no five seals can be had without one of them". Two of the three can be cheaters.
- A move pushes back the next window's close, though that window may have been sealed in the meantime.

## What we chose
All options were weighed on paper. Only the last of each row was built.

| question | options |
| --- | --- |
| One shard had the outage | Opening the others again takes back refusals that were final. Holding every seal until all shards are ready adds a hop to each close. So **each shard has its own close**, and a window's is the earliest. |
| Seals that a move overtakes | Five reports from unsealed operators leave three honest ones, but cheaters can keep the reports until those have given up and sealed. Only the log can order a move against a seal. So **a move voids the seals that are not in the log**, as a restart does. |
| How does a seal name its close? | By the time? Then administrators who cancel a move make a void seal good again, and it lacks the sheets that were saved since. So by **a count of moves**, which only grows. |
| Two cheaters deny | Waiting longer for the last two only changes the lag that the attack needs, and waiting for ever halts if they are dead. So **the burden is turned round**: an outage stands unless three deny it. |
| To when? | Of three proposals, cheaters own the median. They can waste a move with the least, and ruin it with the greatest. So **the greatest, if all lie within 5 s**. |
| A wrong clock | An operator goes by the third latest of its peers' clocks if its own is far ahead of that. Cheaters can hold that time back, which only delays, and cannot advance it. |
| How many moves? | Any fixed number lets one more outage decide. With no bound, a network that fails every ten seconds never closes. So we bound **the time that bidders have had**: three least times past the scheduled close, in pieces. |

120 asked for five reports so that two cheaters and one honest operator that restarts could not move a close. That bought less than it seemed, since
with one honest operator down the cheaters need only fall silent. And the restarted operator still signs nothing: the other four deny it.

It let us delete the count of three moves, the wait of 20 s for recovering witnesses with its bookkeeping, `has_sealed`, and the second message that told of
moves (`ClosesMoved`) with the client's second tally. It added a count in each seal and a clock in each heartbeat. A normal close has no new hop or sync.

## What an outage can still decide
- **One that only bidders see.** The operators have nothing but a bidder's word for it, and bidders may cheat. Any rule that heeds them lets a few hold every close open.
- **One of under 2 s**, which swallows a bid sent in the last 2 s. A busy worker is silent for a second, so any threshold leaves some such span.
- **One after 45 s of overtime.** It can cost only a bid that has not got in during all that time. The other choice is a window that never closes.
- **Two cheaters and a slow honest clock** make three denials. That is three faulty operators.

## What went wrong
- Signing only after the peers agree added a tick to each move, and an old test of the wait after a power cut failed by 150 ms. Sending the report between
  ticks won back 100 ms, which was not enough. Only denials have to be fresh, so we deleted that again, and now count agreement from the first heartbeats.
- Our first test of the wrong clock passed on the old code, so it showed nothing. We now keep the clock wrong for longer, and a planted bug shows that the test can fail.
- A planted bug, in which an operator signs before its peers can deny, passed every test. Our two cheaters proposed a close a day away, so their reports never
  agreed with an honest one. They now side with it.
- One old test demanded a move when three operators paused 0.1 s before the close. Those who have sealed now deny an outage, and the test asks that no bid is lost.
