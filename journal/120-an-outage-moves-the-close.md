# An outage moves the close

## The problem
An independent attack stopped three operators for 45 s, with rounds of 10 s. When they went on, the rounds that were overdue opened
and closed within milliseconds, and cleared on whatever was there. With the power off from 20 s to 5 s before a close, half of all
bids were refused. No promise about saved bids was broken, and yet the outage chose the winners.

In the simulator, without the mend, a window was sealed 1.5 ms after it had opened, and after a power cut in the rush not one sheet was saved.

## What we chose
One rule covers a power cut, a pause, a partition and a window that opens late: **a window is owed an unbroken stretch in which a quorum
takes bids.** Counterparts exchange heartbeats near the close, each notices for itself when that stretch was broken, and the log moves
the close on their signed reports. The [threat model](../docs/threat-model.md#an-outage-moves-the-close) states the rule.

We weighed these on paper, and built only the last of each row.

| question | options |
| --- | --- |
| Who notices? | A restarted operator alone cannot tell whether the others were down too, and those who stay up would seal in vain. So all send heartbeats, but only from 2 s before the rush, since a round of ten minutes would otherwise be mostly heartbeats. |
| How many reports? | Three would let two cheaters move a close whenever one honest operator restarts in a rush. A real outage is seen by every honest operator, so we ask for five, of which three have not sealed. Those who have sealed sign as witnesses. |
| To when? | The log has no clock. With three proposals, cheaters own the median, and can burn a move with the minimum. The median of five lies between honest ones. |
| And the next window? | It could report its own outage, but would then close together with the first, and a client that bids in "the current round" would skip it. So the ledger keeps later closes a least time apart. That is half a period at most, so the schedule catches up. |
| What to do while waiting for the log? | Taking bids would let one honest operator that was cut off accept late ones ([121](121-late-bids-through-cheaters-books.md)). So it gives no receipts, and does not seal. |
| How long a silence is an outage? | A false alarm costs 16 s, and a busy worker can be silent for a second. We took 2 s. At the close itself 0.7 s is enough to wait and see, which costs nothing, since a seal needs those same peers. |

Two traps that we saw while designing it:
- A paused process wakes to a socket full of heartbeats that say "no outage", sent before their senders had noticed. So an answer counts
  only if it echoes a heartbeat from after the recovery.
- Closing wrote nothing to disk, so a power cut an hour after the seals, with the log stalled, looked like one in the rush. The close is now
  journaled 0.4 s late, when a normal window's holds are long gone. With that line taken out, the test for it fails.

## What it does
On real processes, with the power off from 20 s to 5 s before the close. The machine was shared and very busy, so the times are rough.

| | bids saved | close moved by |
| --- | --- | --- |
| 200 auctions, with moves turned off | 6,659 of 10,510 | |
| 200 auctions | all 10,510 | 17 s |
| Tidewater's 2,000 auctions and 640 bidders | all 412,405 | 23 s, of which 7 s were recovery |

After the stall of 45 s, the overdue rounds closed 5 s apart, and a bid that had waited through it was saved. In a healthy round of full size
at 60 ms no operator suspended its close. We did not measure what the heartbeats cost: 30 small messages a second from each operator for each
shard, for 17 s a round.

With the ledger changed to take three reports, two cheaters and one paused operator do move a close. That is now a planted bug.

## What went wrong
The simulator's new check that no seal is taken back failed 19 seeds of 200. The check was wrong: it listens where frames leave the process,
and a heartbeat that had waited for a link left after the seal. It now compares when each was made.

One old test demanded the defect. It required the round *after* a power cut to be published within half a second of the recovery. It now
allows the 4 s that those two rounds take bids, and the same half second.
