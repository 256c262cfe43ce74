# An independent check of the new promises

Since [the last check](96-the-last-check.md), closes can move, state has keys, and the protocol at 60 ms is a different one.
An independent check read the documents again, extended [the list](../verify/promises.md#what-checks-them), and held real runs against it.

## What the checker had missed
- **A close that failed to move passed.** With more than two faulty, `timely` applied only to rounds whose close had moved.
  `an_outage_moves_the_close` now demands the move, a least time after the outage and between windows, and no result before the new close.
- **The 3 s after a silent power cut were in no history.** `prompt_after_a_power_cut` counts them from the first bidder or the fifth
  operator's log, so it also fails if all bidders are late together.
- **No rule had state.** `checks/budget.py` makes workloads whose keys change number and shard and skip rounds, and has their oracle.
  `state_follows_its_key` balances the buyer's books without it.
- **One schedule of 29 ran at 60 ms**, and struck nobody after the close. There are now 50, and 13 at 60 ms. Those count from the logs how many
  faults fell between the choice of circuits and the publication.

Each new rule fails on doctored copies of a real run, in `checks/test_checks.py`. None was tried on a broken build.

## Two passes
All runs had 2,000 auctions and at least 400,000 bids a round, three at a time, on 32 cores that other work kept at a load of 35 to 210.
The last fix came during the second pass, which went on with it.

| | commit | runs | kept all rules | broke only `timely` | broke another | sheets agreed | late | results | faults in mid-computation at 60 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| first | c4cf8f1 | 48 | 36 | 12 | 0 | 1,821,689 | 945,003 | 4,777,614 | 14 |
| second | fcfef3b | 22 | 18 | 4 | 0 | 895,746 | 415,141 | 2,286,266 | 15 |
| second | e0cae2a | 18 | 16 | 2 | 0 | 1,056,494 | 487,136 | 2,337,713 | 5 |

Every run passed the audit. Six of the first pass ran under the 16 earlier rules, and the rest under all 19. That pass left out
`paused-over-the-close` and `all-killed-early`. The second covered 35 schedules, among them all 21 new ones and all at 60 ms. For lack of time it left out
`healthy`, `two-slow`, `omit-and-two-faced`, `killed-in-the-rush`, `wiped-in-the-rush`, `rollback-and-liar`, `rolling-wipes`, `cold-and-two-faced`, `long-rush`,
`full-speed`, `burst`, `flooded`, `all-killed-in-the-rush`, `dark-in-the-rush` and `restart-with-two-dead`. The soak was not run.

## `timely` broke in 18 runs of 88
These are the sheets that were due 1 s or more before the close and were refused, by when their own client sent them.

| commit | schedules, with their misses | sent after the close | in its last second | earlier |
| --- | --- | --- | --- | --- |
| c4cf8f1 | `wiped-in-clearing` 96,195, `workers-in-clearing` 33,296, `leaders` 10,338, `far-apart` 5,192, `two-liars` 2,735, `two-dead` 1,829, `far-kills` 290, `far-state` 40, `far-long-rush` 4, and 2 each in `far-pools-lost`, `two-partitioned` and `state-and-wipes` | 146,970 | 2,348 | 607 |
| fcfef3b | `far-cold-and-two-faced` 26,294, `far-kills` 16,114, `far-liar-and-wipes` 11,184, `far-long-rush` 7,516 | 53,626 | 4,616 | 2,866 |
| e0cae2a | `workers-in-clearing` 166, `wiped-in-clearing` 3 | 161 | 8 | 0 |

We put this down to the machine. Nineteen misses in twenty had not left their client at the close. Over about a minute and a half of the runs on fcfef3b, the kernel
counted 151 s of processor time for the clients' threads, and 1,096 s of waiting for a processor. In the first `far-long-rush` the clients all but stood
still from 0.95 s to 0.6 s before the close. We suspected the warming of links, but that begins at 0.8 s.

The four schedules that broke it on fcfef3b kept it on e0cae2a, after the simulator's runs beside them had been given the lowest priority. That commit is no mend
for this, so it does not undo the misses. **`timely` has not been checked here on a quiet machine**, and this evidence cannot exclude that the clients have also become slower.
As before, it allows half of a 15 s window's sheets to be late. Only the two `long-rush` schedules hold most of a rush to it.

## Also found
- The acceptance documents name `fleet`, `bulkhead test` and `bulkhead verify`. None is built.
- A constant had slipped between `run` and its comment, so `--help` described it with another type's words. That is mended.

## Afterwards
`wiped-in-clearing` and `workers-in-clearing` ran once more at e0cae2a, on a much quieter machine, and kept all 19 rules, `timely` among them. That supports
the explanation above, and does not undo the misses. A run of `far-long-rush` beside them was stopped before it gave a verdict.
