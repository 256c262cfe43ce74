# The simulator charges for work

## The problem
Computing took no virtual time, so no seed could show a flood. Our cheater `flood` sent each request twelve times, and its test passed.

## What we considered
| option | why not |
| --- | --- |
| Charge each step the processor time that it really took | A seed would no longer replay |
| A fixed price for each frame | That is the guess that [failed](150-time-is-shared-by-the-clock.md) |
| Charge in every seed | The tests that count hops, and the seeds that are kept as tests, rest on their timing |

## What we chose
Signatures, hashes, decoding and the lookups that grow with the state add round prices to a meter of the thread (`primitives::work`). The
simulator reads it around each step. A node's light tasks share one core, which is busy for that long, and the node's monotonic clock runs on
within the step, so that the real fair queue sees the time. Cheaters pay nothing. The odd seeds from 3,000,000 on charge, and a staged test can.

The cheater `overload` floods one kind of message on each link in each window, in the dearest form that we could think of. The same
code runs on real processes.

## What it does not show
- Work that nobody metered is free, and that includes the secret computation.
- **We could not make it show the first attack's starvation.** With blocks unpriced and the control node's callers served last, a flood of
  forged seals still passed. Our guess is that on one core the log cannot deliver faster than the ledger judges. So the order of a motion's
  checks and the prices have unit tests, and the turns of the control node have been seen only on real processes.
- It is slow, since seven nodes really do the work. All seven kinds take about five minutes, so only the first runs with the other tests.
  Without the cap on each peer, that one fails.
- `overload` sends no false evidence, and no bidder's requests.
