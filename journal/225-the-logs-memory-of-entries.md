# The log kept each recent entry twice

## The problem
Once `lane` was postable, a control node gained about 900 bytes a round in the test over 200 rounds, and in one run 1,082, against a limit of 1,024.

## What grew
The first guess was that the ledger kept something of each round's postings. It does not: workers have the same ledger, and did not grow.

Votes on postings bring a round to about 24 entries of the log. The log remembers its last 8,192, so as not to order one twice. It kept each in a map, and again in a
queue by age, whose room doubles. The test allowed 96 bytes for each, and the two took up to about 140. So this was a bounded cache that filled sooner, and no leak.

## Options

| option | bytes a round | |
| --- | --- | --- |
| As it was | 894 | |
| Allow the cache more in the test | | It would hide as much of a true leak |
| Drop the queue. When the map is full, forget its oldest quarter in one pass | 113 | Chosen. The test now allows 64 bytes for each entry, and not 96 |

The log now remembers 6,144 to 8,192 entries. An operator that is further behind than that has its entries ignored until it catches up, as before.
