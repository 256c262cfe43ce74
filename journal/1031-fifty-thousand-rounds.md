# Fifty thousand rounds

## Getting there
`benchmarks/age.py` had reached 274 rounds. It runs four operators as real processes, on /dev/shm.

| how rounds were closed | rounds a second | what held them up |
| --- | --- | --- |
| `admin close`, twelve at a time | 10, and later 3 | both of the causes below, as far as we could tell |
| one process that lists and closes each round | 10 | A worker pauses for 300 ms (`LULL`) before it stores a record, and closes no round until the third before it is stored |
| the same, in a build whose `LULL` is 1 ms | 7 | A seal is out of turn until the log has the round's postings. It is dropped, and sent again 300 ms later |
| the same, but a round closes only once the last is published and its own listing is enacted | 55 | Vouchers and moves to the cold store went one after another, at about 22 a second |

We first guessed that peers drop the messages of a window that they have not opened yet. The debug log showed that the seals were held, and then lost on their way to the log.
None of this touches rounds that are seconds apart.

## Figures
Each round has one listed auction, so one motion, and all but a few have no bids. All operators have a cold store. "Before" is 114da2a8 as it is, which had time for only 20,000 rounds.
"After" is that commit with [journal 1030](1030-the-control-node-goes-cold.md)'s changes and the short `LULL`. The machine was busy with builds, and each column but the last is one run. The last has three, at 50,075 to 50,225 rounds.
Times run until `status` says that the operator serves, and include that command.

| | before, 50 | before, 5,000 | before, 20,000 | after, 50 | after, 50,000 |
| --- | --- | --- | --- | --- | --- |
| an `admin` command, CPU-ms | 55 | 39 | 60 | 56 | 69 to 77 |
| a control node's restart, ms | 328 | 332 | 359 | 346 | 335 to 377 |
| a new control disk, ms | 339 | 8,169 | 31,811 | 364 | 420 to 516 |
| the same, CPU-ms | 153 | 3,071 | 10,163 | 124 | 205 to 232 |
| a worker's restart, ms | 170 | 141 | 150 | 158 | 143 to 198 |
| a new worker, ms | 429 | 439 | 507 | 289 | 213 to 264 |
| its first bid, ms | 65 | 66 | 67 | 80 | 64 to 81 |
| proving round 0's award, ms | 82 | 64 | 72 | 67 | 65 to 83 |
| snapshot, kB | 10 | 174 | 668 | 10 | 13 to 14 |
| control disk, KiB | 716 | 19,840 | 77,684 | 816 | 1,200 to 1,400 |
| worker disk, KiB | 376 | 392 | 408 | 376 | 376 to 616 |

One operator ran all 50,000 rounds without a restart. Its worker held 12 to 14 MB from round 1,000 on. Its control node held 8 MB at round 50, 33 MB at 10,000 and 33 MB at 50,000, and 23 to 35 MB in between.
A slow rise within that looked like a leak for each consensus epoch. Counting live allocations in the simulator showed only the mempool's bounded memory of settled entries, and the figure fell again.

A live audit of all 50,225 rounds, out of the cold stores, found them sound in 264 s. One operator's store then took 783 MiB: 589 for records, 169 for the log and 25 for heads.

## A measurement that was far worse
At exactly 50,000 rounds, `admin` took 3.4 CPU-s, a restart 2.0 s and a new control disk 5.3 s. The vouchers had lagged so far that thousands came after the last round, with no checkpoint among them:
where no round ends, one is due only after 32,768 entries. That is the bound on what a start replays, at any age. The last column was taken after all nodes had been restarted and 75 more rounds had passed. The script now lets the vouchers catch up before the last 64 rounds.

## What still grows
A worker's start counts through all windows in memory, which does not show at 50,000. A snapshot keeps the commitments of each epoch, and the id of each motion that is no listing.
