# A device that has not heard of a removal can send a bid that the thief reads (finding 1429, outside the model)

**How it showed.** The documents admitted it. It holds for the two open rounds, and takes a cheating operator too.

**Why it is not mended.** The bid is under pads that the thief has. The device could ask three operators before each sheet, which costs every bid a round trip, and a removal just after their answer would have the same effect. It was not built.

**A second, independent reading** agrees. The thief holds the party's key of those rounds, so in them the party is corrupt. To a device that has heard nothing, the moment after a removal is the same as the moment before, when it must bid and the thief reads that too. P128 covers the later rounds.

**Test.** None. It has not been reproduced.
