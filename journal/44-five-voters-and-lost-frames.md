# Five voters and lost frames

**The problem.** With two operators gone, the log needs every vote of the other five. Two seeds in 10,000 had that on a network that loses
frames, and stalled for minutes. Simplex repeats its vote to give up on a view, but never a proposal or a vote for one. So one lost frame
cost a view, and [our patience](40-a-clock-that-stops.md) made each view twice as long as the last.

**The first mend was half of one.** We had a pulse repeat our last two votes while views fail. Both seeds then passed, and so did 8,500 new
ones. But a bug that chance meets once in 5,000 seeds is not shown gone by 8,500. So we staged it: the log alone, two operators dead, 5% of
frames lost and 5% held for up to 3 s. Here are 3,000 trips through the log, on 300 seeds, in virtual time.

| | p50 | p99 | p99.9 | worst |
| --- | --- | --- | --- | --- |
| as it was | 0.66 s | 19 s | 125 s | 142 s |
| votes are repeated | 0.60 s | 5 s | 100 s | 114 s |
| a leader's wait does not double | 0.65 s | 9 s | 25 s | 53 s |
| **both** | 0.60 s | 3 s | 5 s | 8 s |

In a slow run with the first mend, view after view had no proposal at all. A block had been notarized and had not become final, so the next
leader had nothing new, and waited half its patience before it made an empty block. But each node counts failed views for itself, and measures
its own round trips. A leader that was two doublings ahead of one voter outwaited that voter. One voter is enough to lose the view, and then
both doubled, so the gap never closed. A leader now waits half of the patience that it had before any doubling.

With both, the worst of 60,000 trips was 12 s, in four weathers with up to 15% of frames lost and 1% breaking their connection.
`five_voters_are_not_held_up_for_long_by_a_network_that_loses_frames` fails within five seeds if either mend is taken out.

## Tried, and not kept
| | p50 | p99 | worst of 15,000 |
| --- | --- | --- | --- |
| repeat only once a view has failed (kept) | 0.60 s | 2.7 s | 11 s |
| repeat votes whenever there is work | 0.56 s | 2.8 s | 10 s |
| the same, and certificates too | 0.56 s | 2.6 s | 10 s |

The tails are alike, and the first sends nothing more in a healthy log. Counting the views that a node has skipped among its failed ones, to
bring the patiences closer, changed no figure. We did not try a lower cap on the doubling: it would hide such bugs, and stop the log on a
network that really is that slow.

## A tick that came too late
The mend shifted the schedule of an older test, which then failed, and rightly. The news that the engine has left a view waits for a flush, like
all that may carry our signature. A tick in that gap was meant for the old view, and made the engine give up on the new one's leader at once.
With two slow leaders ahead, that cost the good one after them in 62 seeds of 300 by an independent count, and in 20 by ours, on later code. A tick now names its
view, and the engine drops it if it has moved on: none of 300. On real threads a gap of microseconds remains, which can cost a view and nothing else.

## Wrong guesses
- *That passing the two seeds meant a cure.* Any change shifts a schedule, so almost any change would have passed them.
- *That the mend had broken the test of two mute leaders.* The cheater was meant to let its first vote out, and let out its first six frames.
  When it cast two votes at once, three peers got both and three got none, and those skipped it as a leader that they had never heard from.
  That happened in 3 seeds of 30 with the mend and in none without. Each peer now gets one vote, and in 60 seeds of 60 both cheaters withhold a block.
