# A new folder after a year of rounds

## The problem

Finding 2123. A shipper's new folder must know how each of its references has ended before it posts one. Its news is a chain through the records, and a worker read a piece of 1 MiB for each round of it.
At a party's 32 MiB a second, a year of 52,560 rounds takes 27 minutes, by arithmetic. A cold store would first have thawed each whole record.
The agent then synced a page for each round, and gave no list of awards until it had read them all, the oldest first. The target is 10 s.

## Options

| option | why not |
| --- | --- |
| Be ready from the live loads, and read the ends behind | A file that is sent again would tender awarded freight. So posting would still wait |
| Protect only recent references | A narrower promise |
| Read only a few pages of each record | Still one journal for each round, and no help for a cold one |
| Put summaries of a party's news into later records | Clearing would depend on old records |
| One file for each party | 500,000 files, each appended to in any round |
| **Sort each 64 rounds' news by party into a volume** | Chosen. It changes no message, and is only a cache |

The agent now takes all ends into its state in one write, and makes a past listing's page when it reads that round. It reads past rounds from the latest back, by turns with those that a reader waits for.
A list of the latest awards is given once no unread round could change it.

## Figures

All are from a machine with about three times as many busy threads as cores, in the tests' optimized build. Nobody has run a real year.

**Real processes on loopback,** after 1,000 rounds that each ended one load, 100 of them by an award. Times are from the agent's start. The index had neither its cache nor its reading ahead yet.

| new folder | may post | latest 20 awards | all 100 |
| --- | --- | --- | --- |
| shipper, three runs | 0.62 to 0.67 s | 4.4 to 4.6 s | 4.7 to 5.3 s |
| shipper, with the volumes emptied, one run | 4.3 s | 8.0 s | 8.6 s |
| carrier, three runs | | 2.7 to 3.1 s | 3.0 to 3.8 s |

The first awards take about 3 s after 200 rounds too. We guessed that 16 rounds at once overflow a worker's queue of 8 watches, but with 8 it was 2.1 to 3.1 s. The cause is not known.

**A year, in parts.** One index of 821 volumes with 100 parties, on a real disk and in the page cache. A loop asked as the client does, with 60 ms for each question and the real allowance. Three runs each.

| rounds with news | one block at a time | with a cache of blocks, and eight volumes at once | charged, before and after |
| --- | --- | --- | --- |
| 52,560 | 38 to 46 s | 6.2 to 6.5 s | 208 and 92 MiB |
| 3,754 | 21 to 24 s | 2.6 to 2.9 s | 89 and 82 MiB |
| 365 | 3.2 to 5.2 s | 1.6 to 2.0 s | 14 MiB |

We had reckoned 0.1 ms for a block. It was 3.4 ms, since opening a journal takes many trips to the disk's threads. The two remedies were not timed apart.
Of the 6.5 s, 3.4 s are round trips. The agent's store took 0.3 to 0.6 s for 52,560 ends, and 3.7 s for 365,000.

So a shipper with an end in every round may post after about 8 s, by adding the parts. A market with more parties has longer directories, which was not measured.

## What stays slow

- **The whole list of awards.** Each round with an award costs a reading of its record. A year of daily wins in a large market takes minutes.
- **Rounds outside the chain:** the administrators' auctions, a rule that hides its winner from the operators, and those from before the migration.
- **A worker without the index.** It makes a volume only while all 64 records are on its disk. A new disk beside a cold store has none of the old ones, and neither has a `keep_rounds` below 64. Three operators that have it are enough.
- **A party with over 512 KiB of news in one volume,** about a hundred ends a round. Its news comes from the records.
- **A long-idle folder with tokens or standing bids** still reads each missed round for tombstones before it honours them.
