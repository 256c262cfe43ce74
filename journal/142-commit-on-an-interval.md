# Commit on an interval

**The problem.** A round spread over 600 s cost the operators more than ten times the CPU of the same round at full speed. Sheets come one at a time, and
each cost every operator a signature check, about one flush and a signature. A profile of such a round is flat, and is led by the kernel's switching of tasks.

## The design (`crates/intake/src/pace.rs`, `crates/worker/src/shard/checks.rs`)
| pace | when | sheets gather for | tick |
| --- | --- | --- | --- |
| calm | more than 30 s before the close | 250 ms | 500 ms |
| brisk | the last 30 s, or a peer's heartbeats have begun | 50 ms | 100 ms |
| prompt | the last second, after the close, in recovery, or without a clock | 4 ms, as before | 100 ms |

A sheet after a quiet interval does not wait. Nor does a bidder who is alone, nor a queue of 192 sheets or of 256 KiB.

**Sheets wait before the check, and not before the flush.** The other choice was to delay the commit. Then a sheet would be in the book and not on the disk
for 250 ms, and every seal, hold and report to a rejoiner would need a way round the delay. A sheet in the queue has been promised to nobody. So the intake's
commits are as they were, and so is the argument that a saved bid is never lost. The models need no change, since to them a waiting sheet is a late message.

**The close drains nothing.** The interval ends a second before the close, so there is nothing more in the queue than there used to be, and no flood can keep
the window open. The price: if an administrator closes a timed window early, sheets of the last interval are refused as late.

**The tick follows the interval.** Pages of the book go out with the tick, and a sheet that a peer lists is fetched a tick later. With the tick left at 100 ms,
an operator whose interval was out of step fetched sheets that were in its own queue (10 requests for 20 sheets). The first test of this passed
even so, because after a pause one sheet starts everybody's interval at the same moment. It now puts one operator 230 ms behind.

**Copies of the peers' books share our own book's flush**, where they used to take one at each tick.

## Counts
In the simulator (`crates/worker/tests/rounds/interval.rs`), 20 bidders send a sheet each, 10 ms apart:

| pace | signatures | longest wait for a receipt |
| --- | --- | --- |
| calm | 2 | 242 ms |
| brisk | 5 | 52 ms |
| prompt | 20 | 3 ms |

The hops from the close to the agreed set are unchanged.

## A real round
`lane`, 21,275 sheets in 600 s, one worker each. One run of each, in the dev profile, on a machine with four times as much work as cores. Other changes
landed between the two builds, and the second includes [the idle log](143-an-idle-log-rests.md). So the waits say little, and the CPU is only a guide.

| | before | after | aim |
| --- | --- | --- | --- |
| CPU-seconds, all operators | 247 | 170 | 50 |
| five receipts, p99 of sheets, before the last 30 s | 251 ms | 551 ms | 350 ms |
| the same, in the last 30 s | 123 ms | 86 ms | 100 ms |
| CPU-seconds at full speed | 18.0 | 18.5 | under 18 |
| the same, with `--sheets 2000` | 24.9 | 25.7 | under 18 |

**The aim is missed.** Flushes no longer matter: in the calm part a worker's disk threads take 5% of its time. But its four threads for links still wake
220 times a second, at about 100 µs each, since every sheet is read and passed to the desk as it arrives. The next step is one thread that reads the
bidders' sockets once in each interval. A window without a clock has no interval, so nothing was gained at full speed.
