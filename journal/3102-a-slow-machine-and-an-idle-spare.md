# A slow machine and an idle spare

## The problem
With two operators down, every result waits for the slowest of all other workers. In [2500](2500-where-nations-time-goes.md) that cost 0.3 to 2.6 s, and a spare would have been idle meanwhile.

| option | |
| --- | --- |
| balance the shards by work | Their bids differ from the mean by 6% at most, and their machines' speeds by four times. A bid also goes to its auction's shard before anybody knows how many others will |
| the spare computes beside the slow worker | It needs that shard's table and triples, which take tens of seconds. One spare covers one shard of eight, so it must guess |
| move the shard between two rounds | **Built in 09e5afa3, and taken out again** |

## What was built
Each worker reports how long its streams had a thread. That tells a slow machine well: 5.0 and 6.0 s on VMs with a third and a quarter stolen, against 2.4 and 3.8 s for their siblings.
A shard went to a spare that had its mirror, if its worker took 1.5 times its siblings' median in two rounds running. It did so once an hour at most, and over a minute before a close. Rule Z4 makes any such move safe.

## What it gained and cost
| | results | receipts, slowest 1%, in the round of the move |
| --- | --- | --- |
| a quarter of Nation, with one worker slowed by other programs at every close | its shard computed in 3.00 and 3.02 s, and **in 2.24 s after the move** | **15.9 s**, against 0.6 before |
| Nation on busy hosts, where three operators moved a shard after the second round | the three computed in 3.8, 4.6 and 7.7 s, and the other five in 3.6 to 4.9 | **28 s**, against 3.0 before |

- **Our wrong guess was that a slow machine stays slow.** A VM's host takes 30 to 65% of its time for 10 to 60 s, and then none. Two of the three spares lost 37 and 65% in the fourth round. So a move is a draw from the same lot.
- **With two down, a move stops the shard's receipts** until the spare has recovered: 3 to 11 s, and it served after 15 to 42 s. Nothing else in the system gives up its last quorum by choice.
- **The slow worker becomes the spare.** Every receipt then waits for its mirror, and it is the one that takes over in a real failure.

So no shard moves for slowness. The workers still report their times, and an operator can `drain` one that is always slow. The rule would be worth another try where a machine is slow for good, and once a live worker can hand over without a pause.
