# Workers lost in turn

## The problem
A worker is silent for ten seconds, so its shard moves to a sibling. That one rebuilds from five peers, but two cheaters keep silent. Before the first worker can
[hand over its journals](57-a-pause-that-cost-two-disks.md), the sibling falls silent too, and the shard moves again. Now the first disk has missed a life, and the second was never whole.
Neither was offered, so the operator was faulty for good, though no disk was lost. Two pauses had cost more than time.

Our first test of this passed without any mend. Its rounds were short, the other six fixed them, and the heir rebuilt from their seals. The hole needs a window that stays open across both moves, and
cheaters that then stop sealing. With that, both tests stuck for good.

## The options
- **Do not move a shard that has not caught up.** If its new worker is dead for good, the shard then waits for ever, even with six honest peers.
- **Let the first disk do by itself.** It is not enough. An heir gives receipts at once for the rounds that open in its own life, while it still rebuilds the earlier ones.
- **Have an heir promise nothing until it is whole.** The next heir would have to know that it never became so, which takes another entry in the log. And it would stay out of new rounds for longer.
- **Follow the chain of disks.** Chosen. It adds no timer, and the same offer serves.

Each disk already noted the lives that it announced, and the last one that it missed before them. So the heir asks for the disk that saw the life before its own. That one answers with its journals and the life
that *it* lacks, and so on back to a disk that was whole. The heir's own disk may be a link, if the shard has come home. Together they hold all that the operator ever promised, so four peers are enough, as after a restart.
If no process along the chain has restarted, no disk can be an old copy, and the heir needs no grace period.

## A request that was lost
Meanwhile the test of a power cut took 9.55 s against its limit of 9.5. Seven workers began their lives within 4 ms, and most recoveries then stood still for exactly one retry, 300 ms.
We take it that a first request for a report is dropped by a peer that has not opened the window yet. A recovering worker now asks again at every tick of 100 ms.

## What cannot be done
If one of those disks is *destroyed*, the shard still waits while two cheaters keep silent. We think that it must, as long as it is to bear two cheaters besides that disk.

The heir hears four peers, and two are silent. That is what it sees if the silent two are cheaters. It is also what it sees if they are honest and slow, and two of the four are the cheaters.
In the second case a sheet may have been saved by the lost disk, the two cheaters and the two slow ones. None of the four shows it. An heir that went on could seal, and its seal with those four would fix
the window without a saved bid. No timer tells the two cases apart.

Both cases have three faults, one more than we promise to bear. So the choice is only between stalling and losing a bid, and we stall. With one cheater, five peers answer and the shard rebuilds.
