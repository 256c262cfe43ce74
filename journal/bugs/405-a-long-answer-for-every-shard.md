# A cheater could leave a bidder a long answer for every shard (finding 105)

## How it showed
An attack on the work that was [set aside](../300-what-was-set-aside.md) found it there, and the same was true here. With 32 shards, one cheater took a simulation
from 105 MiB to 787 MiB. With full frames and 128 shards it would take a bidder 16 GiB, by count.

## The cause
Until a head has five signatures, a bidder keeps each operator's first answer for each shard, whatever its length. A claim of more auctions than the shard has was kept afterwards too.

## The mend
An answer waits encoded, and only if it is at most four times as long as the results that an operator sends unasked. A longer one is asked for again once the head is certified.
A claim of more auctions than the head allows is no answer.

## The test
`one_cheater_cannot_leave_a_long_answer_for_every_shard` in `client`.

## What it cost
An early answer is encoded and decoded once more. A bidder whose table of contents for one shard has over a megabyte may wait for one more question.
