# 3041. Restarts and slow disks

## A witnessed node need not wait out its grace

A restarted control node waited `grace_ms` to be named before it voted, even when its witness had shown its disk to be current. When all seven restart, nobody can be named, so each lost 5 s.

**Is less safe?** The wait never proved anything. Two cheaters and two laggards can make any node think that the log stands still, so the model (`seats/voting.rs`) already lets the grace end at any moment.
What the wait gives is a chance: a peer may show a forgotten vote to a clone whose memory was copied with its disk, which is [a third fault](../docs/threat-model.md). We keep that chance where it costs nothing.
So the node still waits while five peers vote, and otherwise for one heartbeat. A node without a witness waits as before, since a person is asked next.

In the simulator at 60 ms, all seven now take bids 0.75 s after their restart. Results came 4.2 to 4.3 s sooner at each of five moments, although the later runs had 0.6 s more to compute.

## One slow disk stalled the log

With two operators down, a third's flushes of 4 s gave results after 615 s. We expected to find a long chain of flushes. There are five from the close to the result, and each guards a promise:

| flush | guards |
| --- | --- |
| the worker's last sheets and its seal | a seal is never taken back |
| its copies of the others' books | an ack says that it holds them |
| the vote to notarize, beside the block | no vote is forgotten |
| the vote to finalize | the same |
| the final block | no result is signed whose agreement a disaster could take |

The time went into views that failed. A view's timeout allowed for flushes as long as the node's *own*, and 1 s at most. So four quick operators gave up each view after 0.1 s, and waited 4 s for the fifth to give it up too.
Timeouts doubled until one was long enough, and fell back with each final block.

Now each heartbeat says how long its sender's flushes take, and a view allows for the slowest disk of the quickest five, up to 5 s. Two cheaters cannot raise that while five honest operators vote.
The figure is the shorter of the last two flushes, or the age of one that is under way, so a single stall counts only while it lasts.

A block now takes three flushes, 12 s. The simulated round had not ended after 540 s before. With this change alone it took 147 to 159 s, of which the last close to the results took 26. The rest was a close that moved ten times.

**Not done.** The last flush could overlap the clearing, if shares could leave before the block is on the disk. That would save one in five, and the argument for a [resumption](../docs/protocol/recovery.md#after-a-disaster) rests on it.

**A test that held by luck.** `a_leader_that_stalls_adds_less_than_five_hops` failed at 10.1 hops, and we first blamed the longer margin. But without this change it took 9.4 under its own schedule, and 10.4 to 10.5 under three others.
Its bidders race the close, so [a seal may wait one hop for the last words](2202-commit-first-and-check-afterwards.md). It now holds punctual bidders to ten hops, and racing ones to eleven.
