# Two slow clocks beside two operators down stop rounds, and `status` says `ready`

**Open.** An independent test of the core found it at f4d25702.

**Rank:** hang, after several faults. **Promises:** P29, P248. **Script:** `verify/findings/core/two-slow-clocks-stop-rounds.py`.

**What a user sees.** Five honest operators are in touch, and two of their clocks are an hour slow. No round ends in the 60 s that the script waits. `status` says `ready` on a right and on a slow one, with no `STOPPED` and no word of clocks.

**Cause.** `checked_clock` in `crates/intake/src/outage/clocks.rs` needs three *peers* to have reached the close, and the three right operators have only two each. The wait may be what P23 costs, but the silence is not.

**Shown** 2 of 2, and by chance in storm 2. **Control:** with one slow clock, rounds go on.

**Proposed mend.** Show the peers' clocks in `status` and a metric, and call rounds stopped.
