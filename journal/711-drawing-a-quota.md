# Drawing a quota

## The problem

A party with over two quotas in the agreed set has [overdrawn](241-overdrawing-a-quota.md), and none of its bids stands. A client counted the sheets that it could see, but cheaters can hide unsaved ones from a process on an
empty disk. After two lost disks an honest party could sign a third quota, and so lose bids that it had been told were saved. This was known from the argument, and had been listed as a limit.

## Options

All were argued, and only the last was built.

| mend | against it |
| --- | --- |
| Keep the sheets that may be saved, which are under two quotas | A saved sheet may be in one sealed book only, so nobody can tell which |
| Require five sightings under a strict quota. Then no party can overdraw at all | An unsaved bid would no longer count beside two silent cheaters and one operator that is away |
| Keep the newest process's sheets | It voids an earlier process's saved bids |
| Each process takes a whole quota | The third command of a round would be refused, with no disk lost |
| Each process writes its own count, and sums all that it reads | Of three processes that start together, each may see just one other |
| **A reservation draws a stretch of the rows, beyond every other process's** | A round trip and a sync before signing, whenever a process's stretch runs out |

A draw rides on the reservation of versions, so it needs no new message, journal or step of recovery. An appeal draws too.

## What it took

- A range is ordered by the log's height, so a restarted worker needs no memory to grant one. A draw has no such order, and is checked against all that the worker has recovered.
- The grant with the highest number need not have the furthest draw, since a worker also adopts attempts that failed elsewhere. So it keeps the furthest draws beside the highest numbers.
- It keeps two of each, under different marks. With one, a process's own failed attempt would hide its rival.
- A process that would pass two quotas asks for nothing, so a refusal uses up no rows.

## What is left

Rows that a process has drawn and not signed are lost for the window. A client that at most doubles what it has drawn loses no more than it signs, so two quotas pay for one. After crashes, a party can be
refused below its quota. It is then told so, and its saved bids stand.

The test `no_order_of_exchanges_gives_two_processes_the_same_row` runs three processes through all 2,187 orders of eight exchanges, on the real types, with two cheaters that grant everything.
