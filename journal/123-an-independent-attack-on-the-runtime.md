# An independent attack on the runtime's mends

The mends of journals 100 to 121 were attacked by someone who had written none of them, above all where two of them meet.

## What broke
Each has a test that failed first.

**Two cheaters could veto a move.** [Journal 120](120-an-outage-moves-the-close.md) waits 3 s for more reports once a quorum has
answered, and a restarted operator that hears only four peers waits 5 s of grace. So after a power cut the cheaters answer the recovery of
three honest operators, leave the other two to their grace period, and deny the outage. The three seal before the two can testify. All
five had their power back at the same moment, and not one bid was saved.

We first raised the 3 s to 20 s for every case. Seed 316178, with two operators dead and wrong clocks, then did not finish in its time.
So the longer wait now applies only while some peer has asked for our book and has sent no heartbeat since, and for 3 s after. Without those 3 s
the attack still worked: a witness's first heartbeat has no report yet.

**One power cut used up all three moves.** Each shard asks for a move when it is back, but the three moves belonged to the window. With
four shards whose workers came back at 4, 6, 8 and 22 s, the last had no move left, and its bids were refused. Each shard now has three.
The simulator's check counts by shard too: it allows a window more moves than before, and excuses fewer short rushes.

**A bidder got seven shares of the memory.** The share was reckoned on an operator's own book, but an operator also holds its peers'.
A bidder that sent each operator other sheets needed no cheating operator. The share is now reckoned on all that is held. No party counts
for more than its quota against the others, or a cheating operator with two bidders could shut every large honest one out.
This stops a steady flood. It does not stop a burst that outruns the copying of books, nor what a cheating operator shows in its own book.

## What held
- Two cheaters that end every consensus epoch at once and never vote: 49 epochs in 1.9 s, and no honest entry waited over 56 ms.
- Lasting state of several pages a shard, with nearly every key changing shard in every round, past the forgers of carries.
- On real processes, after three operators stood still for 45 s, the overdue rounds closed 5 s apart, and the agent showed each moved close.
- Three bidders that filled `tender`: the honest one read its 2,000 results in 1 s.
- Six bidders that filled `market`: published 9 s after the close, at a peak of 832 MiB. With `memory_mib` at 1,024 the third bidder was
  cut short, and the peak was 511 MiB. Workers that are told of 8 GiB and killed at 400 MiB still publish nothing, as [journal 115](115-no-round-is-too-large.md) says.

One surprise: in that run with little memory, the third bidder's `upload` did not end while the window was open, for eight minutes. We take it that
some operators accepted a sheet that others refused, so that only the close could settle it.

## The tests that had been changed
We read the changes to the fault tests and checkers. One test had lost a case: that of a worker that was only cut off now forced one order
of two pieces of news, and no longer ran without the delay. It now runs both ways.
