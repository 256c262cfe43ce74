# Quotas after the shuffle

## The problem
A quota was what one party could send to one shard, and all parties' quotas had to fit one shard's capacity. Once a party's sheets all went to its
intake shard, the same arithmetic gave it one quota in place of one for each shard. That was safe, but a deployment of 36 shards could admit no more
than a deployment of one, and honest bids that had fitted before were refused. No benchmark showed it, since `run` and `load` state no capacity.
We found it by reading each limit and asking which of the two shards pays for it.

## Options
| | an honest party may send | one clearing shard may get |
| --- | --- | --- |
| leave it | 1 quota | its capacity |
| one total, as many times larger as there are shards | 36 quotas | 36 times its capacity, if cheaters aim at it |
| charge a sheet for its bids in its fullest clearing shard | between 1 and 36 quotas, by how it groups its bids | its capacity |
| **count a party's bids for each clearing shard** | 36 quotas, spread over the shards as before | its capacity |

The third needs no more memory, but no bidder could tell what it has left. We took the last. A clearing shard cannot refuse anything, since what it
gets is saved already, so the count is kept at the intake. A sheet that is over the quota for any one shard is refused whole.

Sheets take room only where they are taken. So the ledger adds up the quotas of sheets for each intake shard, and the default follows the fullest one.

## What it costs
A sheet's entry in the index must say how many bids it has for each shard, since the sheet itself may be in a scratch file. That is 4 bytes a shard,
for seven books and two rounds. The capacity prices it, and so has 35% fewer sheets in each of 36 shards: 23 times one shard's in all.

## What else was wrong
The table of a clearing shard kept each fragment's party, 8 bytes. That had been bounded by its own sheets. Now a fragment may come from any sheet of
any shard: with 36 shards of 8 GiB, 16 million, times seven books and two rounds, or 1.8 GB that nothing paid for. It now keeps a count for each party.

## What stayed right
The largest auction, the warning that a round may overrun its window, and the quotas of postings all add up over every party, as a clearing shard does.
An intake shard can get more bids than a clearing shard, if the largest quotas meet there. Those cost disk and time, but no memory beyond their sheets' entries.
