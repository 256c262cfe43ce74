# A device that has not heard of a removal can send a bid that the thief reads (finding 1429, open)

**How it showed.** The documents admitted it. It holds for the two open rounds, and takes a cheating operator too.

**Why it is not mended.** The bid is under pads that the thief has. The device could ask three operators before each sheet, which costs every bid a round trip, and a removal just after their answer would have the same effect. It was not built.

**Test.** None. It has not been reproduced.
