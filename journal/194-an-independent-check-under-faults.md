# An independent check under faults

## The problem
Much had changed since 931b3e5: generations of folders, the stock, a close for each shard, the circuits' hash, the bounds on floods, and QUIC. Several
fault tests had changed with it. An independent check held recorded runs against [the promises](../verify/promises.md#what-checks-them), and judged those tests.

No schedule ran QUIC, a flood, or a rush at its real pace. We added schedules for each, and `bulkhead-lab run --quic`, which has the nodes listen on 127.0.0.2.

## What ran
Every run used release binaries of 24b9e2b, with 400,000 bids a round, and ended with `bulkhead audit` and all 24 rules of `history.py`. That commit has no
`--quic`, so the `quic-` schedules used a copy of `bulkhead-lab` with that one address changed. The option itself was tried on a small run of a debug build.
**The machine had a load of 100 to 310 on 32 cores**, so no wait here means much.

| verdict | schedules |
| --- | --- |
| all 24 rules held | `killed-after-results`, `shards-partitioned`, `power-cut-and-wipe`, `far-long-rush`, `far-partitioned`, `far-all-killed`, `far-blackout`, `far-false-outages-and-pause`, `quic-all-killed`, `quic-far-stock` |
| only `timely` was broken | `replaced-reboot`, `one-shard-paused`, `far-stock`, `far-state`, `far-stalled-twice`, `far-overload`, `quic-kills`, `quic-pauses`, `quic-far-rush` |
| the schedule was wrong | `far-two-faced-and-replaced`, see below |

No run lost a saved bid, gave a wrong result or two results, or named an honest party.

**Bids were late in large numbers.** These schedules play a rush 10 or 40 times too fast, and up to about half of a round's sheets missed the close. Their senders were told so.
In the examples that the checker printed, the clients themselves sent 1.3 to 2.9 s after a sheet was due. So the runs say nothing for `timely`. Some in the first row had as many
late sheets, which `timely` excuses in a schedule with more than two faulty operators.

At its real pace, `far-real-pace` kept all 24 rules, `timely` among them, with a liar and the leader killed at the close: 275 of 22,581 sheets were late, all due in the last second.
So did `quic-far-real-pace`, with a liar and a disk lost 3 s before the close: 129 of 22,767 were late. Each is one round.

## What failed
- **`far-overload` was far slower than the promise of 2 s.** Round 0 was published 6 s after its close, and round 1 after 35 s. Later windows then opened late, and four closes moved although five
  operators were sound. In round 1 the cheaters announce hundreds of true restarts and send stale blocks. With a tenth of the auctions, three rounds took 2.8, 6.0 and 4.4 s.
  The motions that list the auctions took 68 s and 38 s under the flood. We could not tell the flood's share in this from the machine's. It needs a run on a quiet one.
- **Our new `far-two-faced-and-replaced` broke `replaced_stays_replaced`**: a successor gave no receipt. It had been started 3.5 s after the last close, and served its shard 1.3 s later, when no window with bids
  was open. The schedule now has a fourth round, with the same faults and seed. It then broke only `timely`.
- The machine's disk filled up twice. That ended a first run each of `replaced-reboot` and `quic-far-rush`, whose nodes stopped with "No space left on device", and kept two others from starting. We ran those again.

## The changed tests
| change | verdict |
| --- | --- |
| 64154e4, sheets that straddle the close | Stricter. The old run keeps its limits on hops and fetches. A staged one asks for four late sheets and no refusal, where the old asked for one late sheet |
| 07950db, the pause in `idle.rs` | As strict. It restores the log test's first times. The planted bug `rest-through-trouble` fails its sibling |
| e4f2ea5, a late frame's serial | Stricter. The old test stays, and the new one fails under `frame-of-other-circuits` |
| e1d6fb7, floods as an example | As strict: the same kinds, hops and limit. CI runs only the first kind, as before. We too ran only that one |
| 6bd1ace, a replaced node's status | As strict, by reading. The checker can no longer take the old process for its successor, and cheaters and bidders reach it as before |
| fb76279, cheaters who side with an honest report | Stricter in one way, since `unconfirmed-report` now fails. **Weaker in another**: no cheater kept up a far proposal beside honest ones. `proposals_of_a_far_close_neither_block_a_move_nor_get_into_it` does that again, and passes |
| f4042da, the two-faced cheater | It does all that it did, and more. But it could copy a fellow cheater's false vote, send that to everyone, and still claim two results. It now copies only true votes |

## Not covered
No run lost packets on purpose, moved to other circuits, or used the changes to QUIC that came after 24b9e2b. Most of the older schedules were not run again.

## Again, on 3bb6c75
Since then a worker's window had become a state machine, closes moved for a backlog and for late results, one fetcher served records and carries, recovery asked
again, each QUIC link had its own endpoint, and small rounds took fewer streams. Another independent check compared the list of promises with the documents, added
twelve rows to it, and recorded runs with release binaries of 3bb6c75.

No schedule struck with a wipe or a power cut while a record was being stored, and none built a backlog. **None had two stages either**, since `tender` has one, so no
recorded run could have late results. We added four schedules to `faults.py`, and [`stages.py`](../verify/history/stages.py), which plays `best_and_final` against
that rule in the clear. It found each of six faults that we put into one of its histories by hand.

Each round had 400,000 bids, but for `far-backlog` with 80,000. **The machine had a load of 40 to 120 on 32 cores.**

| verdict | schedules |
| --- | --- |
| all 24 rules held | `far-real-pace`, `quic-far-real-pace`, `quic-far-rush`, `quic-far-stock`, `quic-far-storing`, `quic-all-killed`, `far-backlog`, `killed-after-results`, `blackout-while-storing`, `blackout-in-clearing`, `power-cut-and-wipe`, `wiped-in-the-rush`, `paused-for-three-rounds`, `state-and-blackout`, `shards-partitioned`, `far-blackout` (twice) |
| only `timely` was broken | `quic-kills`, `quic-pauses`, `wiped-while-storing`, `wiped-in-clearing`, `state-and-wipes`, `rollback-and-liar`, `far-state` |
| the 14 rules of `stages.py` held | `blackout-in-a-second-stage`, `wiped-between-stages`, `far-false-outages`, and `late-results` at its second run |

No run lost a saved bid, gave a wrong result or two results, or named an honest party.

**Late bids.** At the real pace, 279 of 22,581 sheets were late, and 128 of 22,767 over QUIC. The runs in the second row play the rush 40 times too fast, and lost 10 to 51% of
some round's sheets. In each such round, the clients themselves sent 47% or more of the late sheets after the close. No late sheet was due a second or more before it, and none
was sent more than 0.4 s before it. `timely` excuses some runs in the first row that had as many: 19% of the sheets in `far-backlog`, and 17% in `quic-far-storing`.

**The first run of `late-results` failed.** It gave up 120 s after a scheduled close. At a round trip of 400 ms a second stage takes about a minute, and one is due every 20 s,
so the limit was counting a backlog that the schedule builds on purpose. Each window now has 120 s from its close or from the results before it. With the same faults and
seed, none took over 80 s and the last was published 182 s after its scheduled close.

**The cause of a move shows in the closes.** After late results put a second stage off by 56.7 s, the next first stage closed at the same moment. After a power cut put one off by
13.9 s, the next first stage closed a least time later. The rule in `history.py` that each window closes a least time after a moved one is still right, since a program
with one stage cannot have late results.

| changed test | verdict |
| --- | --- |
| 36519c9, the cheater `false-outage` names late results | As strict. Whether reports make a move does not depend on their cause, and beside an honest report of an outage the move is what it was. The opposite lie, which calls late results an outage, is played by no cheater |
| 2b0eeb3, the percentiles | As strict where it matters. The median and the longest wait may now be 0.1% high, which is the new promise. No figure may be low, the p99 is held tighter, and a new test finds a rank that is off by one |

We did not run the other schedules, `far-overload` among them, nor `memory.py`, `releases.py` or `soak.py`. No run lost packets on purpose.
