# Room for a cheater's answers

## The problem
[One answer from each operator](226-one-answer-from-each-operator.md) let a bidder keep 256 MiB of each operator's claims, and two unread answers of any size for each shard. The mends of
[105](bugs/405-a-long-answer-for-every-shard.md) and [192](bugs/492-a-burst-of-long-answers.md) were in the code that it replaced. Their tests showed it: with 32 shards, one cheater took a simulation from 168 MiB to 591 and to 508 MiB. They allow 256 MiB more.

## The options
| option | against it |
| --- | --- |
| Keep early answers encoded, with a bound for each shard, as before | An answer now speaks for all shards, and its excerpts stay encoded anyway |
| Room for one unread answer | It [loses excerpts](246-an-excerpt-that-was-overtaken.md) |
| **One bound in bytes for each operator, on its claims and on its unread answers** | A bidder with a very long table of contents may wait for one more question |

The bound is four times what an operator sends unasked: 12 MiB up to 12 shards, and 1 MiB a shard beyond. Under the certified head a claim may also take 16 bytes for each of the window's auctions, so every honest one fits then.
No claim may list more auctions than its shard has. The bound on unread answers no longer relies on the scheduler.

## The races of entry 246, staged
Neither had a test. Work takes no time in the simulator, so the shard's race is staged in a unit test, which repeats the watch from inside the making of the report.
For the bidder's, a test puts the answer to a repetition right behind each answer that has an excerpt. A third test holds up the computation for 8 s, and counts the watches that siblings send each other meanwhile.
The planted bugs `repetition-overtakes-excerpt`, `one-unread-answer` and `repetition-to-every-shard` take out one mend each.
