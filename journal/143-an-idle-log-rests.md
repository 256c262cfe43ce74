# An idle log rests

**The problem.** With [sheets on an interval](142-commit-on-an-interval.md), the control nodes took over a third of the operators' CPU in the quiet part of a round,
although they never see a bid. Five times a second each sends every peer a pulse, an echo and its standing.

**The change.** A node of the log leaves out four pulses in five, and so their echoes, while all of this holds:
- every deployment has a clock, and no close is within 30 s;
- it votes, and has no entry waiting;
- every peer votes, has the same tip, and has answered the last pulse.

So a dead leader is known at the close as well as ever, and a peer that is away or behind gets every pulse. Far from a close, a leader that falls silent is
noticed up to 0.8 s later. The timer itself still runs, since it also repeats what was lost. `crates/lab/tests/idle.rs` counts the pulses.

**Left alone.** A slower `pulse_ms` throughout would have been simpler, but it also paces every retry. Standings go out as before, because a shard may move
only on standings from the last four pulses. The workers' timers for the pool and for openings still run in an idle window.
