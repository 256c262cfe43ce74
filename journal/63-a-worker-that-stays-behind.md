# A worker that stays behind

All figures are from one 32-core machine that was busy with other work (load average 50 to 80).

`--singly --window 200` sends 22,000 sheets a second for ten seconds. All were saved, but p99 for five receipts was 5.2 s. The
history showed that this was no general overload. Operators kept up until some moment, then fell to about 5,000 sheets a second and
stayed there, two of them early and two more later, while the rest answered within a second.

The cause was a loop. Peers announce the ids in their books, and a sheet that is still missing a tick later is fetched. A worker that
is a little behind lacks *everything* recent, so it fetched each sheet from up to six books, and decoded and checked those copies on its
desk, while the bidders' own copies waited in its queue. That kept it behind.

The rush alone did not bring this back in four runs. Pausing three workers for 2 s in the middle of it did, every time:

| | receipts, p99 | most sent by an operator | sheets that missed the close, of 216,564 |
| --- | --- | --- | --- |
| as it was | 9.9, 10.4 s | 1,110, 623 MiB | 0, 19,003 |
| a queued sheet that a peer has supplied is not checked again | 2.0, 3.2, 8.2 s | 200, 571, 657 MiB | 0, 0, 32,185 |
| and nothing is fetched while the own queue is long | 2.2, 2.5, 2.5, 3.3 s | 159 to 163 MiB | none |

The pause itself accounts for 2 s. The first change was our first guess, and its first run looked like a cure; only repeating it showed
that it was not. The bytes sent pointed at the real cost.

A bidder that keeps a worker's queue long can now put off that worker's fetching until the close. That costs time at the close, within the
quotas, and nothing else: from the close on, sheets are fetched at once whatever the queue.
