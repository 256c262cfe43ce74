# Each `admin` command cost more with every past round

An independent check found 5 ms more for each past round, which is four minutes after a year. `admin` fetched the whole log, and checked every signature in it.
It now starts from a snapshot ([journal 905](../905-checkpoints.md)).

## Measured
`benchmarks/age.py BULKHEAD 50 274` runs four operators with one shard and empty rounds. Both ages are 18 rounds past a multiple of 32, the interval of checkpoints.
The figures are processor time in ms, from one run each on a very busy machine. "Before" is a release build and "after" a development build with cold stores, so compare the growth and not the levels.

| | before, 50 rounds | before, 274 | after, 50 | after, 274 |
| --- | --- | --- | --- | --- |
| an `admin` command | 130 | 224 | 77 | 80 |
| a control node restarts | 172 | 237 | 119 | 122 |
| a worker restarts | 125 | 132 | 114 | 114 |
| a worker on a new disk, until it serves | 395 | 985 | 198 | 241 |
| a control node on a new disk, until it is ready | 202 | 608 | 249 | 493 |

The last row still grows, since `ready` means that the disk has the whole log again. The node votes and feeds its workers before that.

That machine closed about two rounds a second, so nothing near 50,000 was run. That the first four rows stay flat until then is argued, and not measured.
What is known to grow is the snapshot, by 32 bytes a motion, and a worker's one pass in memory over its windows' numbers at each start.
