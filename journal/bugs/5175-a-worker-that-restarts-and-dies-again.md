# A worker that restarts and dies again leaves its spare useless

**Open.** An independent test of the core found it at f4d25702.

**Rank:** hang, after several faults. **Promises:** P147, P13. **Script:** `verify/findings/core/spare-after-a-second-crash.py`.

**What a user sees.** Two operators are down. A third's worker crashes, restarts while it cannot reach one peer, and dies for good before it has recovered. Its spare stays idle, and no round ends in the 60 s that the script waits.
Rounds go on once that worker is back. The script pauses the control node for 1.5 s, so that the restart wins the race with the spare on crowded cores.

**Cause.** A mirror must be of the incarnation just before (Z4; `Mirrors::tend` in `crates/worker/src/shard/mirror/spare.rs`). The restart announced another, and promised nothing under it.

**Shown** 2 of 2 with that pause, and not in one try without it. **Control:** without the restart, two rounds end in 12 s.

**Proposed mend.** Keep the old mirror good until a later incarnation has made a whole one or logged a drop, and have that one promise nothing before.
