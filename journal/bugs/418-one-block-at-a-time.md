# 418. A quick cheater held a laggard to one block in each round trip (finding 118)

## How it showed
A node that had been away walked down a lot of 170 blocks that was longer than a frame. One cheater, a little nearer than the others, answered each `WantAncestors`
with a single block. Catching up took 92 round trips, where it takes under 15 without the cheater.

## Cause
The mend of [64](364-outrun.md) took a list of ancestors only while its first block was still wanted. The cheater's answer ended that, so the honest answers were thrown away.
An ancestor that came alone, as a `Block`, was also taken for a mere proposal, which a voter forgets at its next heartbeat.

## Mend
A list is also taken if we already keep its first block, since that block's parent is notarized. A wanted ancestor is kept however it comes.

## Test
`nor_if_a_cheater_is_quick_to_hand_it_one_block_at_a_time` in `consensus`. It fails without the mend.

## What it cost
A node that catches up hashes each peer's answer, and not only the first.
