# How long to wait for a leader

**The problem.** A leader that answers pulses and proposes nothing can only be timed out. We waited two round trips, and the votes against it take
another hop: 165 ms for each such leader at 60 ms apart, on a path that is otherwise 157 ms long. The goal for one was 150 ms.

## The rules now (`crates/log/src/pace.rs`)
- A leader needs one round trip: the entry's way to it, and the block's way back. It gets that and a *margin* of two flushes, 12 ms and a quarter
  of a round trip. If the last four round trips to a quorum differ, the quarter grows with their spread, up to the whole round trip that it used to be.
  With no delay nothing has changed.
- In the view after the first failure the entries have long arrived, so its leader gets one hop and the margin. If it did not even vote against the
  failed view, it gets the margin alone. From the third view on nobody is hurried, and then the patience doubles as before.
- With two operators away, one voter that gives up leaves the view without a quorum, so the others give up at once. Shorter timeouts make that
  case likelier, and it used to cost the whole of a view's time.

| hops from the close to the agreed set (`crates/lab/tests/hops.rs`) | before | after | added to 5.24 |
| --- | --- | --- | --- |
| one leader stalls | 10.98 | 9.45 | 126 ms |
| the next two both fall silent | 17.50 | 11.34 | 183 ms |
| the next two lose power | 16.46 | 11.36 | 184 ms |
| the next two each vote until their own turn | not counted | 12.31 | 212 ms |
| the next two are killed | 10.99 | 8.37 or 11.32 | 94 or 182 ms |

With 1 s a hop the log had used 8 views by the second close, against 7 at 30 ms, both before and after.

## Considered, and not built
- **One hop for the first leader too**, since at a close it has the seals when we do. It would save 30 ms, but a leader whose worker lags by more
  than the margin would be timed out, and the close is when workers are busiest.
- **Remembering who stalled.** It helps only from the second time on, and the wait that matters is the worst one.

## A wrong guess
*That killed leaders would add a hop at most*, since their connections close. The test said 11.32. In the simulator half of the peers notice a kill
late, so too few passed the leader over. Those who had noticed either death should still have joined the two who gave up, and did not.
They judged absence by having no round trips on record, which a last echo in flight can undo. They now go by whether the peer is known to vote.
The simulator was changed in the same step, to close a connection a hop later and not at once, and the count fell to 8.37. After unrelated changes had
shifted the simulator's draws it was 11.32 again. It depends on who notices, so the test holds a kill only to the bound of a power cut.

**Still slow:** two stalling leaders in a row add more than 150 ms. Each failed view costs a hop of votes, and Simplex fails them one at a time.

## Later: a voter that is a hop ahead
With two leaders killed at the close, 2 of 16 seeds took 13.3 hops, and the test of 11.5 failed once its own seed became one of them. The log showed why.
One voter had cast the last vote against a view, so it entered the next a hop before that view's leader did. It allowed the leader one hop, and gave up on
an honest leader just before the block came. With five voters left, that spoils the view. The hop now counts from when our last vote can have reached
the leader. The same seed takes 9.28 hops, the worst of 16 takes 11.34, and no other count has changed.
