# Rest when idle

**The problem.** A real round of 600 s cost the operators 125 to 150 CPU-seconds, and an idle cluster with 640 waiting bidders about 80 ms in
every second. The aims were half of the first, and 25 ms. **Both are missed.** A profile is flat, and is led by the kernel's switching of tasks:
a wake-up costs 50 to 100 µs, whatever it is for. So the work was to find who wakes, and why.

## What woke for nothing
| | before | now |
| --- | --- | --- |
| a link's writer and its server waited for the link's end on the signal that says that the queue has drained | woken by every write | a signal of its own |
| a gateway yielded after each request, which wakes a second thread | always | only if the party's next request is there already |
| the thread that watches a worker's memory | 20 times a second | as often as memory could fill at 4 MiB a millisecond, but at least once a second |
| a computation's retry timer | 10 times a second | only while a block is being made, or the streams run |
| the review of the pool, which may cost a rehearsal | 10 times a second | every 5 s, until the close is 30 s away |
| the log's timer, which went on [while its pulses were left out](143-an-idle-log-rests.md) | 5 times a second | once, while idle |
| a control node's beat, with a standing for each peer and a tick for each worker | 5 times a second | once, at rest |

The first three are, wholly or in part, the price of the fair turns and the budgets for memory. No test had counted wake-ups.

## A control node at rest (`crates/control/src/node/rest.rs`)
It rests while no close is within 30 s, it has nothing to repeat, its own standing is as it last announced it, and every operator serves every shard
and has published as much. There is no flag: the period is worked out anew after every event, so a rest ends at once.

- **Seeds.** A beat added at most two pulses to the age of old seeds, so at rest they would have been kept 2.5 times too long. The cap follows the resting period.
- **Moves.** A shard moves only on standings from the last four pulses, and a resting peer's may always be older when we look. A prototype allowed nine pulses.
  But notice of a move is five, and a standing that outlives the notice lets an operator count on a peer that has since moved. So only the decision to *give notice*
  may use older standings. The notice ends the peers' rest, and the move itself goes by fresh ones, as before.

Each has a test, which failed with its mend taken out. `rest-through-trouble` is the planted bug.

## Figures
Release builds of 931b3e5 and of 25a2c15, which has other changes too. Each pair ran side by side, once, on a machine with one to five times as much
work as cores. `lane` has 21,326 sheets, 11,133 of them in the last 30 s. Every result of the 600 s rounds agreed with the oracle.

| | 931b3e5 | now | aim |
| --- | --- | --- | --- |
| CPU-seconds for a round of 600 s | 129 | 103 | 65 |
| five receipts, p50 and p99 | 52 and 335 ms | 52 and 334 ms | no slower |
| from the close to a result, p99 | 1.25 s | 1.34 s | |
| idle, ms in a second, in two samples | 81 and 90 | 44 and 39 | 25 |
| of that, control nodes | 36 and 49 | 15 and 17 | |
| the benchmark's case `idle` | | 43 | 25 |

One pair on such a machine cannot say whether the 0.09 s are real.

Compiled for 60 ms and run with no delay, a first round of 200 s took 66 CPU-seconds, against 54 beside it. That is 1.22 times, where the aim is 1.3.
It was not run at 600 s.

[What is left](189-bidders-sockets-are-not-polled.md) is mostly the bidders' own messages.
