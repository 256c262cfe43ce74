# A window's failure is its own

An accepted rule panicked in its circuits once a round was large. A panic in any task ended the process, so all seven workers died, and again after each restart.
Intake stopped for every deployment. Five other ways in which a window could fail each waited for ever, some of them without a word.

| where to stop a panic | |
| --- | --- |
| Around the engine's call in each stream | It misses the tasks that make products, the one that fills the table, and whichever is added next |
| A process for each window | It alone would also survive a stack overflow or a failed allocation. But seeds, shares and every frame would cross a process boundary, on the path that matters most |
| **In the host**: `Host::contain` hands out a host whose tasks report their panics to it | Whatever the computation starts is covered without knowing of it |

After a panic the whole attempt is thrown away. That loses nothing, since a computation is a pure function of the seeds and the log. It is not
tried again until the circuits move or the worker restarts, since it would panic again.

Every failure is now a value of one type, `CannotCompute`. One place logs it, keeps it for `status`, and waits for other circuits. The window's desk and the adoption of a peer's record
go on beside that.

## Siblings
- **The engine also runs before the close**, to forecast the pool from the bids so far. A panic there has a containment of its own, and costs only the pool.
- That forecast could also overflow the stack, and the count of attempts began only once a window was agreed. So such a worker would have died for as long as the window was open.
  Restarts in an open window are now counted too, and after four the worker forecasts no more.
- Attempts were counted by memory alone, so a mended release would have waited out a pause of up to ten minutes. They are now counted by serial too.
- The compiler runs when a worker loads a deployment. A panic there is contained, and a program that is refused now shows in `status`.
- **Containment hides bugs from tests.** One worker that panics adopts its peers' record, and every promise holds. So a simulation fails if any window panicked.

## How it is tested
The product has no switch that makes it fail. The test in `worker` installs a log subscriber that panics when a stream logs a batch, which is a real panic in the real task. On real
processes, `checks/releases.py` builds a release that panics in round 1. All seven said so in `status`, none died, and round 2 took its bids and was agreed. After the move to the
mended release all 1,436 bids were saved and the results were right.

A stack overflow or an exhausted memory still ends the process at each attempt. [Journal 199](199-what-a-round-can-take.md) looked for programs that cause either, and has
the capacity pay for the two that it found. The rest is in [the limits](../docs/limits.md).
