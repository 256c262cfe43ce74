# The promises on the final code, with loads and webhooks

An independent check of release builds of `986be43d`, on one machine at a load average of 35 to 80. It says nothing of time. Each run was made once, and no code was changed.

## The repeated check
All 22 runs passed. None was slow.

| run | what it said |
| --- | --- |
| `standing` | 7 wins under a cap of 7 |
| `waiting-for-a-person` | passed |
| `resharded-fleet-small` | 29 of 29 rules hold: 1030 sheets agreed and 5 late, 1250 results of 160 auctions taken, 1 restarts seen in receipts, 0 closes moved, longest wait 0.68 s |
| `acceptance` | 2000 of 2000 results right, audit sound, 29 of 29 rules hold: 21751 sheets agreed and 0 late, 66504 results of 2000 auctions taken, 0 restarts seen in receipts, 0 closes moved |
| `resharded-postings-small` | 29 of 29 rules hold: 1341 sheets agreed and 4 late, 1568 results of 200 auctions taken, 8 restarts seen in receipts, 0 closes moved, longest wait 0.16 s |
| `resharded-state-small` | 29 of 29 rules hold: 1449 sheets agreed and 1 late, 1840 results of 240 auctions taken, 10 restarts seen in receipts, 0 closes moved, longest wait 0.17 s |
| `changes` | 47 faults, 20 shards taken over from a mirror, 2916 requests saved, 58 refused and 351 unclear, 108 auctions |
| `all-owners-wake-small` | 29 of 29 rules hold: 689 sheets agreed and 9 late, 893 results of 120 auctions taken, 5 restarts seen in receipts, 2 closes moved, longest wait 11.98 s, mirror-inherited 5 times, 0 faults between a close and its results |
| `only-mirrors-left-small` | 29 of 29 rules hold: 522 sheets agreed and 0 late, 627 results of 80 auctions taken, 5 restarts seen in receipts, 2 closes moved, longest wait 11.80 s, mirror-inherited 5 times |
| `acceptance-by-commands` | 2002 of 2002 results right, 2002 loads posted, 412405 rows bid, 78 awards verified offline, 312 edits tried, 3 uploads killed, named: operator-2 |
| `agents-beside-a-liar` | 13 faults, 5558 requests saved, 12 refused and 1 unclear, 1789 postings listed, 90 awards proved |
| `all-mirrors-stale-small` | 29 of 29 rules hold: 521 sheets agreed and 0 late, 631 results of 80 auctions taken, 5 restarts seen in receipts, 2 closes moved, longest wait 20.89 s, mirror-dropped 5 times |
| `five-shards-wiped-small` | 29 of 29 rules hold: 517 sheets agreed and 10 late, 619 results of 80 auctions taken, 5 restarts seen in receipts, 0 closes moved, longest wait 2.41 s, 0 faults between a close and its results |
| `fleet-cut-off-small` | 29 of 29 rules hold: 496 sheets agreed and 19 late, 625 results of 80 auctions taken, 0 restarts seen in receipts, 0 closes moved, longest wait 10.24 s, 2 faults between a close and its results |
| `extracts-and-dead-homes-small` | 29 of 29 rules hold: 777 sheets agreed and 1 late, 937 results of 120 auctions taken, 2 restarts seen in receipts, 0 closes moved, longest wait 0.36 s |
| `spare-dies-too-small` | 29 of 29 rules hold: 723 sheets agreed and 4 late, 920 results of 120 auctions taken, 2 restarts seen in receipts, 0 closes moved, longest wait 1.36 s |
| `shards-partitioned-small` | 29 of 29 rules hold: 771 sheets agreed and 0 late, 920 results of 120 auctions taken, 0 restarts seen in receipts, 3 closes moved, longest wait 17.81 s |
| `killed-after-results-small` | 29 of 29 rules hold: 919 sheets agreed and 2 late, 1201 results of 160 auctions taken, 14 restarts seen in receipts, 0 closes moved, longest wait 0.09 s |
| `posted-blackouts-small` | 29 of 29 rules hold: 1052 sheets agreed and 23 late, 1228 results of 160 auctions taken, 7 restarts seen in receipts, 2 closes moved, longest wait 10.17 s, 1 faults between a close and its results |
| `seed-78502-small` | 29 of 29 rules hold: 1056 sheets agreed and 10 late, 1195 results of 160 auctions taken, 13 restarts seen in receipts, 3 closes moved, longest wait 12.51 s, 14 faults between a close and its results |
| `posted-kills-full` | 29 of 29 rules hold: 91997 sheets agreed and 626 late, 269390 results of 8000 auctions taken, 3 restarts seen in receipts, 0 closes moved, longest wait 0.35 s |
| `five-shards-killed-full` | 29 of 29 rules hold: 42651 sheets agreed and 2413 late, 128505 results of 4000 auctions taken, 5 restarts seen in receipts, 0 closes moved, longest wait 3.35 s, 5 faults between a close and its results |

## Trying to break loads and webhooks (P161, P162)
Six runs of `lane`, three at a time, each with seven operators of two workers. A throwaway script on `agents.py`'s `Site` played them. It is not in the repository.

- Six shippers made and cancelled loads. One agent was left alone, one was killed every few seconds, one was dead and one paused for seven rounds, one was put back on recent backups, and one on its first.
- One carrier, whose agent was killed too, bid on a quarter of the auctions. A load's miles were its reference, so the carrier's awards say which load was won, whatever its shipper believes. They agreed with the public results.
- Every agent had a webhook. The receiver answered 3% of posts with 500, and hung up on 3%.
- Runs 1 to 3 had 18 rounds of 4 s, and five kills or pauses of nodes at a close, one of them of all nodes. The restored agent got any of its last four backups.
- Those made few results late, since closes move in an outage. So runs 4 to 6 had 24 rounds of 2 s and a slow operator, with two honest ones dead for 22 s, and then two paused for 18 s. Their restored agent got only its latest backup.

| run | faulty operators | loads | awards | `unknown` | events | agents killed | restores | most rounds that a result was late | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `lie`, `false-listing` | 750 | 398 | 35 | 4,914 | 76 | 26 | 0 | passed |
| 2 | `omit`, `false-extracts` | 772 | 392 | 27 | 4,886 | 83 | 26 | 0 | passed |
| 3 | `forge`, `two-faced` | 834 | 422 | 26 | 5,565 | 83 | 29 | 1 | **two wrong states** |
| 4 | `slow`, `slow` | 746 | 377 | 23 | 5,107 | 75 | 22 | 1 | passed |
| 5 | `slow`, `false-extracts` | 758 | 391 | 29 | 4,919 | 79 | 24 | 1 | passed |
| 6 | `slow`, `lie` | 746 | 396 | 43 | 4,819 | 86 | 23 | 3 | passed |

No load was awarded twice, lost or left running. Each `unknown` one had been awarded once, while its agent was dead or since its backup.
Every event of each final feed reached the receiver, signed. Ids came in order, and went back only at a restore. Every live audit was sound, and named only cheaters.
In each run's record, the checker noticed a planted second award, a lost load, and a missing event.

Not tried: https receivers, colleagues' tokens, short quotas, refoundings, and rules with several stages.

## Open: a load can be listed as `cancelled` though it was awarded
Run 3 ended so for two loads. The backups show how, for load 56:

1. Backup A has it `waiting`. It is then cancelled in round 9, truly, and backup B has that.
2. A is restored, and has forgotten the cancellation. It posts the load, which is awarded in round 10.
3. B is restored. It lists the award, with the reference 56. But the load stays `cancelled`, and B sends its pending `load.cancelled` after the receiver has had `load.awarded`.

Run 1 had the same for a while, and ended on a folder that knew better. The cause is that the agent reads results only for loads that are `waiting` or `open` (`Life::is_at`).
It takes a newer backup after an older one has run. The smallest mend is to let a verified award under a load's reference turn `cancelled` into `awarded`, with its event. That would miss an award whose reference the operators have forgotten.

Step 2 alone is a stated limit, and needs only one restore. In all, 29 loads were `cancelled` and then awarded after a restore. The guide lets a shipper give the freight to somebody else at `cancelled`, so that can put two trucks on one load.
