# A consensus clock that stops

**The problem.** Every result waits for the seals' trip through the log, and the number that counts is the wait with two
operators faulty. The log has work for a few milliseconds every ten minutes. But Simplex never rests: a leader with nothing to
say is timed out. The usual cure is a heartbeat, which makes a view outlast the gap between beats, so that each dead leader costs
a whole beat. A quick beat costs CPU for ever.

**The idea.** Simplex's safety does not depend on time, and Commonware takes its clock through a trait. So the engine runs
unchanged on a clock that moves only when we tick it (`crates/log/src/pace.rs`). No work, no ticks, no messages but a pulse
five times a second. With work, a tick after two round trips, two flushes and 12 ms. The pulses measure the round trips, and show
which leaders are dead or slow; those are passed over at once, even while idle, so that the log waits at a good one.

## Measured
`cargo run --release -p bulkhead-log --example latency`: seven operators on real sockets, from the first of a bunch of entries
until every healthy operator has five. The variants were temporary patches. They ran side by side, journals in memory, 30 trials
each, **on a 32-core machine whose load average was 50 to 60**: compare rows, and expect less on a quiet one. Milliseconds, p50 / p90.

| | idle, % of a core | healthy | two mute for a while | two 500 ms late | next two leaders go mute at the close |
| --- | --- | --- | --- | --- | --- |
| clock that stops | 0.6 | 15 / 28 | 29 / 41 | 9 / 15 | 49 / 65 |
| 150 ms heartbeat, passing over leaders as we do | 2.5 | 15 / 24 | 30 / 48 | 8 / 11 | 291 / 332 |
| clock that stops, no passing over | 0.3 | 16 / 27 | 36 / 75 | 12 / 41 | 45 / 60 |
| clock that stops, 40 ms of slack | 0.6 | 18 / 32 | 32 / 43 | 9 / 22 | 101 / 132 |

The load changed between columns, which is why "late" beats "healthy". In an earlier run a 20 ms heartbeat took 16% of a core.
So the heartbeat is as good until a leader dies unnoticed, and then it must choose between CPU and the tail.

Changing who is elected was considered and not tried. Operators must agree on the leader, and they cannot agree on who is slow
without a log. Passing over needs no agreement, and costs one hop.

## What a stopped clock breaks, and the mends
- An engine that missed a message never hears it again. Pulses carry each node's view and tip, and whoever is ahead sends the rest.
- One node may give up on a view that the others never leave, which is then a vote short when work comes. So everyone gives up on
  such a view at the next pulse.
- Wrong suspicions could pass over every good leader for ever. After seven failed views nobody is passed over, and from the third
  the patience doubles. A test runs with hops of 300 to 1,500 ms, flushes of up to 400 ms and two operators dead.

## Wrong guesses
- *That 12 ms of slack was enough.* With the shared disk busy, 12 ms gave a healthy median of 194 ms and 40 ms gave 129: honest
  leaders were being timed out while they flushed. Patience now follows our own flush time, and a leader whose block has arrived
  (it is sent before the flush) gets a span more. That run was not repeated, since we could not make the disk that busy at will.
- *That a leader should wait a millisecond for the rest of a bunch.* On loopback we could see no difference from not waiting (15
  against 14 ms). At 25 ms a hop, waits of 0, 1 and 5 ms all took five hops or more (137, 141, 150 ms): the leader's own entry is
  always a hop ahead of the others, and made a block by itself. Now it waits that hop, and the trip is four hops: 115 ms, and
  119 ms with two mute.

**Still slow:** at 25 ms a hop, two leaders that go mute exactly at the close cost 378 ms, since each takes a timeout and a hop.

**A price that we saw late.** The engine's own retries run on this clock too, so they slow down just when views fail. That left a
[heavy tail](71-what-the-simulator-found.md#ten-thousand-new-seeds) with exactly five voters, until our pulses took over repeating certificates, [and then votes](44-five-voters-and-lost-frames.md).
