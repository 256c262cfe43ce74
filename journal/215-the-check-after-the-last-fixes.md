# The check after the last fixes

[Journal 214](214-the-last-words-of-the-dead.md) changed which heartbeats count when a close is to move, after [the last check under faults](194-an-independent-check-under-faults.md).
So an independent check ran 16 schedules on the release build of f0c0999, each once, unchanged and at full size. **The machine had a load of 30 to 107 on 32 cores.**

**No run broke a promise of safety. Two broke `timely`.** The other schedules were not run on this commit.

| outcome | schedules |
| --- | --- |
| All 24 rules held, and closes moved | `far-partitioned`, `shards-partitioned`, `three-cut-off`, `blackout-in-the-rush`, `dark-in-the-rush`, `quic-all-killed`, `restart-with-two-dead` |
| All 24 rules held, and no close moved | `far-real-pace`, `quic-far-real-pace`, `false-outages`, `far-false-outages-and-pause`, `rollback-and-liar`, `wiped-in-the-rush` |
| The 14 rules of `stages.py` held | `blackout-in-a-second-stage` |
| Only `timely` broke | `killed-in-the-rush`, `far-backlog` |

## Late bids

At the real pace, 1.3% and 0.5% of the sheets were late.

In `killed-in-the-rush`, 14% of the first round's sheets were late. All 3,236 were due in the last 0.45 s, and the clients sent 3,115 of them after the close, since they had fallen behind.

In `far-backlog`, 513 sheets of round 5 were late, and 103 of those had been due over 1 s before the scheduled close. Only two rounds are open at once, and a backlog had moved the closes
to 2 s apart. So round 5 was open for at most 4 s, and the clients began to send its 19,560 sheets 2.2 s before the moved close. They sent 465 of the late ones after it, and the rest in the 50 ms before.
The window had its least time, but this shows that a backlog can squeeze a whole round's bids into two least times.

`timely` excuses a round whose close did not move if over two operators count as faulty. That covers 17% of the sheets of `far-false-outages-and-pause`, and about half of those in the first three rounds of `far-backlog`.

## Two changed tests

Both were judged by reading, and the second also by its record.

- **The mask ledger's exception for false seeds is as strict for every honest operator.** Only a declared cheater is left out. Its pads are no longer compared with its own earlier ones either, which no promise needs.
- **The new limit of `stages.py` is not as strict.** The old one was wrong for `late-results`, whose backlog is deliberate. But `results_keep_coming` times the first client to hear, where the old limit
  waited for the last, and the three schedules without a backlog also got 360 s. It should time the last result, and those three should keep 120 s. This is not mended.
  Timed to the last result, the record of `late-results` on 3bb6c75 holds, with 79 s at worst.

## What this does not show

Each bug of journal 214 takes two cheaters that deny or distort an outage, and a dead honest operator. No schedule was written for that, so these runs show only that the mends broke nothing that they reach.
