# 396. Reads of old blocks took most of a control node's time (finding 96, in part)

## How it showed
On twelve full cores, two flooding operators made rounds take up to 21 s. The log took about 7 s to order five seals in the rounds in which they sent `Since(0)`.

## Cause
Each `Since` reads and decodes a whole volume, and a peer could ask 160 times a second. The log shares its own loop's time evenly among its peers, but this work was done
in another task, where nobody measured it. That task also synced the blocks that votes wait for.

## Mend
Reads have a task of their own (`archive::serve`), and it says how long each took. A peer's turn then rests, so that the peer gets an eighth of the time.

## Test
`a_peer_that_asks_for_old_blocks_again_and_again_gets_an_eighth_of_the_time` in `consensus` counts the work that one peer gets in a second.
Without the rest it is 315 ms.

The flood on twelve full cores was not run again, so this does not show that its rounds now stay within 2 s.

## What it cost
A node that catches up gets at most an eighth of each peer's time.
