# What the simulator found, and what it missed

**The problem.** The dangerous bugs here need two or three faults in one order, within milliseconds of a close. Runs of real
processes take a minute each and never happen the same way twice.

**What we built.** Our own executor of about 250 lines: one thread, a seeded choice of the next task, and virtual time. Under the
unchanged nodes are a disk that tears unsynced writes and a network of frames. Nothing above the host is faked, not even
signatures. We expected those to dominate and to need a shortcut. They do not: the profile is flat, no function has more than
about 5%, and 12 seeds with 610 s of virtual time took 11 s of one core. Each seed turns on only about half the kinds of fault, and
two faults in five wait for the next close.

## Found

| seeds | what happened | mended by |
| --- | --- | --- |
| 42 of the first 150 | Bidders waited for ever. Reading the code gave two causes, which we mended together and did not tell apart. A bidder more than four rounds behind could never learn its round's epoch, so never decrypt. And the simulation's own bidder deadlocked | operators keep answering with the epoch |
| 266, 497 | A mere restart between a deployment and a worker's first write made the shard count as an empty disk. With two operators out, it could never rebuild | the control node remembers which shards were ever served |
| 501, 621, 1456 | A disk lost halfway through the first ceremony stopped it for good | see [founding](42-founding.md) |
| 2228, 3078 | A worker was down for a while, so its shard moved to a sibling's empty disk. With t operators faulty there were never five to rebuild from, although the old disk had come back | the old worker hands its journals over |
| 2005, 2967, 3068 | The simulation's own mistakes: a bidder that skipped a window after a restart, and a deadline that fell while faults still struck | the deadline counts from the last close |

Every one of these bugs of the system's was a stall, none a wrong result. Two of the four have the same shape: *the system declared a disk lost
that was not*, and so spent one of the two faults that it can bear.

For the move we weighed three other answers. Calling it outside the fault model was tempting, since a move is defined as a lost
disk; but in seed 3078 the only faulty operator was one cheater, and it was we who chose to move. Letting a moved shard go on with
four peers loses a saved bid if two of the four cheat. Moving the shard back is wrong once the new home has signed anything.

## Missed
Passing seeds say little until the checks have been seen to fail. So we planted bugs, one at a time:

| planted | seeds that caught it |
| --- | --- |
| receipts go on after the seal | 87 of 100 |
| a shard is cleared before the other shards are fixed | 59 of 100 |
| a receipt without a sync | 30 of 100 |
| an opening on four vectors | 4 of 100 |
| a sheet counts as saved on four receipts | **0** of 100; 10 of 10 once the history counted receipts for itself |
| a recovering worker leaves its peers' sheets out of its book | **0** of 150; then 4 of 150, and a staged test always |
| a receipt from an ended life still counts | **0** of 250 |
| a restarted control node votes at once | **0** of 250 |
| a hold is signed without writing the book's list | **0** of 250 |

The protocol has so much slack that one missing safeguard seldom loses anything. Checking outcomes finds little; checking the rule
itself, as by counting receipts, finds it at once. The last three have no such check in the simulator.

The recovery bug taught us that a harsher simulator can be a weaker one. A dead peer's connections stayed silently open for up to
5 s even after it was back, so every rejoin took 3 to 5 s, and no run could lose several disks within one window. Once a
rebooted machine answered with a reset, as TCP does, the bug showed. Our first plant for it, no recovery at all, was never caught
either; as far as we can tell, such a worker does not report itself ready before its windows are over, so no second disk was taken.

Keeping failed seeds is worth less than we thought. By the time that the handover was written, other changes had shifted the
schedules, and seeds 2228 and 3078 passed without using it. Hence `tests/coming_back.rs`, whose two tests fail when the code that they
guard is taken out.

## Since
After the last of these fixes, seeds 4,000 to 6,299 passed, and 4,000 to 4,011 with all 640 bidders. Then, with resets as above and
with more cheaters in the draw, so did 101,000 to 102,999: 26 hours of virtual time in 565 s on eight threads of a busy machine.

## Ten thousand new seeds
At e598825, which we took for final, seeds 200,000 to 209,999 and 104 more with all 640 bidders found two more bugs.

| seeds | what happened | mended by |
| --- | --- | --- |
| 207419 | A cheater showed a bidder another's excerpt. Every result in it was true and certified, but two readings of one window now differed | a result stays only if [three answers have it](60-what-a-bidder-believes.md) |
| 210029, 210043, 210054, 210077, 210095, all with 640 bidders | A busy link broke again and again within 2 s of being made, which the dialler took for a peer that hangs up. It backed off, and the round stalled | a link that has taken 64 frames is redialled at once |

Then 10,120 new seeds passed at b497f12, and we took *that* for final. But a small change shifted every schedule, and the next ten thousand
did not pass. From then on we ran twenty thousand after each mend.

| seeds | what happened | mended by |
| --- | --- | --- |
| 281937, 282192, 287843 | **Lost data.** A replaced disk got back only the seeds that a window still needed, not those that are kept for bidders. After a few replacements, a bidder that had been away could never read its private results, and waited for ever | an operator fetches every epoch, unless t + 1 peers say that it is erased. Each records how far it has erased, and tells every worker that connects |
| 310868, 316178 | One of only five voters had skipped a view, and could not vote without its certificate. Simplex asks a random peer, and waits whole ticks for a dead one, while [our ticks](40-a-clock-that-stops.md) grow rarer with each failed view | while views fail, each pulse carries the certificates since the last final block |
| 342235 | A cheater kept asking for the oldest results. Each answer opened a file on a slow disk, in the control node's one loop, which then spent 99% of its time on that | a peer gets 50 ms of reading a second. Counting its questions had not been enough |
| 317191, 345546 | The simulation's own mistakes. It took an operator for sound on a status older than the deployment, and so made three faulty. And its deadline fell while disks were still being wiped in turn | both counts were corrected |

The second and third are the tail of the very wait that matters most, and no benchmark had shown them. Staged, with 300 seeds, the skipped view took
89 ms at the median either way, but 10.7 s at worst before and 0.55 s after. The staged flood held a window up for 80 s, and now for under 2.

The same shifts broke the test of two mute leaders, and showed that it had never tested their being timed out: the engine skips at once a leader
that it has never heard from, and the cheater had confessed only by winning a race. It now casts one vote first.

**At 0ec66bf, seeds 380,000 to 399,999 passed, and 410,000 to 410,119 with all 640 bidders**: 259 hours of virtual time in 6 minutes on 20 VMs.
Our wrong guess was that one clean batch means much. Of four batches before it three had failures, 8 in 60,000 seeds, and each new
kind came once or twice in twenty thousand. We expect that there are more. How many of the last 20,000 reached each thing:

| | seeds |
| --- | --- |
| partitions, one-way cuts, isolation, pauses, skew, slowness, storms, full disks, crashes | 7,953 to 8,720 each |
| deaths, old disks, empty disks, power cuts, long outages, all disks in turn, drains | 6,892; 6,201; 6,189; 5,996; 5,261; 4,042; 2,249 |
| a crash with unsynced writes | 9,593 |
| each of 16 cheating operators | 1,058 to 1,161 |
| bidders that equivocate, flood, or stop at four receipts; that commit falsely | about 3,600 each; 700 |
| a control node rejoins; after the grace period; finds its disk empty; old | 15,660; 8,622; 4,975; 3,628 |
| intake recovers from a quorum; from the seals; after the grace period; from everyone | 15,267; 13,307; 6,163; 1,129 |
| a book is searched for; a record adopted; results fetched; seeds recovered; a sheet recovered | 12,900; 12,012; 5,877; 5,747; 896 |
| the pool runs dry; triples need proofs; vectors are asked for again | 14,833; 14,349; 13,239 |
| a new epoch; a cheater is named | 9,842; 1,842 |
| a shard is rebuilt; moves; is inherited | 9,702; 1,519; 168 |
| the founding starts again; a frame is over the limit; a bidder is not known yet | 14; 4; 1 |

Chance hardly reaches the last row, and no seed lasts long enough to erase an epoch. Only staged tests do that.

There were. Of the next 10,000, at f702d26, seeds 422126 and 425276 stalled, both with exactly five voters on a network that loses frames.
That took [two mends](44-five-voters-and-lost-frames.md), although the first alone made both seeds pass.

Three batches followed, each after a change, and none had a failure: 10,000 seeds after those mends, 10,188 at 1dd2997, and **on the final code,
31f3d50, seeds 550,000 to 560,079, and 570,000 to 570,107 with all 640 bidders**. That is 131 hours of virtual time, and the faults and recovery paths were reached at
about the rates above. Meanwhile staged tests and independent reading found [a late tick](44-five-voters-and-lost-frames.md#a-tick-that-came-too-late),
[a round without bids](60-what-a-bidder-believes.md#a-round-that-opens-late) and [seeds erased too soon](43-coming-back-and-moving.md#counting-the-hour-for-old-seeds).
No random seed had shown any of those.

Any change shifts a schedule, which is why 317191 and 345546 no longer guard their corrections.
