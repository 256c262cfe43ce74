# Five workers could grant no common range, and no close moved (finding 182)

## How it showed
An independent tester of the core killed one operator's control node, restarted a second operator's worker, and had two more workers down through the rush. A bid that was given 9 s before the close waited, and was refused as late.
To kill the first operator's worker as well made the close move and the bid win.

## The cause
A worker grants only heights from its start to its ledger's height. The restarted worker began above the height at which the other's ledger had stopped, so no number could get five grants.
All five sent heartbeats, which [did not mean that a bidder could bid](480-disks-that-hang-in-the-rush.md).

## The mend
Heartbeats carry the height of the sender's ledger. A worker is able only while it can grant the height that three operators have reached, which bounds what a bidder asks for under V1.
Its ledger may lag by 2 s. Two cheaters can push that height neither above every honest ledger nor below all of them.

| what lost | why |
| --- | --- |
| Any five with some height in common | A party that has reserved above that height before cannot use it |
| Not able without a control node | When the log stands still all ledgers are level, and bids are taken as usual |

## What it cost
A worker whose ledger has fallen behind counts as unable even where no bidder needs the heights that it lacks. With two more away, the shard then waits and its close moves. Those four could not have cleared it either.

## The tests
`five_workers_that_can_grant_no_common_range_move_the_close` (the lab's `outages`) fails without the mend. `two_workers_that_hear_no_more_of_the_log_move_nothing` and the intake's
`nor_can_they_make_honest_operators_unable_by_the_heights_that_they_name` guard against needless moves.
