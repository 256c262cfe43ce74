# A burst on too few cores

## The problem
`region-burst` has five times the auctions in its second round, with two operators dead. It [left 2.6 of 6 million bids unsaved](1062-region-on-one-machine.md#stretched-and-skewed), with receipts of 78 s.

## What we measured
One run each on a shared machine with AVX-512, unchecked by the oracle. The cores are what operators and players got in the round's first 30 s.

| cores | | results, s | receipts, p99, s | sendings repeated | bids not saved |
| --- | --- | --- | --- | --- | --- |
| 14 | | 33.9, after the close had moved | 78.5 | 970,069 | 261 |
| 13 | disks in memory | 15.3 | 68.2 | 621,391 | 3,850,476 |
| 16 | that, with longer slices (below) | 6.3 | 25.7 | 205,770 | 423,151 |
| up to 23, all that it wanted | disks in memory | 5.2 | 1.05 | 0 | 257,040, all due in the last 2 s |

**There are two things here.**

The rush of 24,000 sheets a second does not fit the machine, on which the players alone then take 14 cores. It is also more than one worker can take.

And with too few cores the system gets worse by itself. The round begins with 9,000 sheets a second, while 10,000 clients fetch their results and prepare the next round.
Once answers take seconds, clients repeat questions, appeal, dial beside their links and send sheets again: each live operator took 16,000 more handshakes and 48,000 appeals.
Each operator's receipts fell from 10,000 sheets a second to about 1,200. Parties take turns, so the brokers lose most: 10% of the sheets were 64% of the bids.

## Tried and undone: longer slices
The intake's driver and its peers' inbox each work for 1 ms, and then go behind every task that is ready. We took thousands of links' tasks for the cause, and made a slice a third of the last such wait, up to 30 ms.
In the simulator, a reader among 60 busy tasks then took under 1 s for work that had taken 11.5 s. The third row above looked like proof, until the fourth did better without it.

So both builds played Region side by side, with five workers on two cores each.

| | saved by the close, of 108,769 sheets | by 30 s later | sendings repeated |
| --- | --- | --- | --- |
| slices of 1 ms | 38,400 | 66,100 | 419,000 |
| longer slices | 41,800 | 60,400 | 453,000 |

That is no gain. With five workers on one core, neither ended within 110 s of the close. The commit is "Lengthen a fair queue's slices when many tasks are ready".

**This is open.** `Busy` holds back a party's sheets, but never below eight, and it holds back no question or appeal. It was built for 640 parties with many sheets each, and these are 10,000 with few.
The next thing to try is a client that repeats nothing to an operator that has just said that it is busy. That must not slow the notice of a power cut.

## Why runs with spares cost more
`region-worker-dead` took 565 s of processor time where `region-lying` takes 318, and the 771 to 877 s were from a machine that takes 1.7 times as long.
It runs four workers for each operator, and all seven operators until 30 s before the close.

| operators' CPU, s | one worker | four, with a spare | |
| --- | --- | --- | --- |
| before the window | 96 | 194 | a new client shakes hands twice to find its home: 175,000 hellos for 106,000 |
| in it | 192 | 254 | |
| after the close was due | 21 | 116 | the close moves by 20 s, bidders find the spare, and the plan for smaller shards takes 707 million products for 380 |

No function of the mirror shows among the dearest. A run with as many workers and no spare was not made.
