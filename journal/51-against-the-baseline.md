# Against the baseline, and against the others

The tag `baseline` is 8b2c8d8b9001, the first version that cleared a whole round. The figures are in
[the earlier figures](1192-earlier-figures.md). This is what they do and do not show.

## What the work bought

Alternating runs on a quiet 32-core machine, three seeds, b497f12 against the baseline. Medians, in ms after the close, with two dead:

| | agreed | computed | published | at the clients | CPU-s | MB sent | MB held |
| --- | --- | --- | --- | --- | --- | --- | --- |
| baseline | 36 | 353 | 365 | 415 | 85 | 114 | 703 |
| now | 25 | 229 | 237 | 284 | 74 | 121 | 432 |
| baseline, 60 ms | 278 | 4,452 | 4,527 | 4,590 | 93 | 122 | 685 |
| now, 60 ms | 212 | 2,542 | 2,613 | 2,670 | 84 | 150 | 469 |

In every case our worst run beat the baseline's best, though at full speed only by 302 ms to 334. The spread shrank more than the median: over the
twelve normal rounds the baseline took 389 to 801 ms, and we 266 to 326. At 60 ms the gain is the [heats](24-heats.md). On one machine it is
[many small things](50-where-the-wait-goes.md), which were not timed apart.

**What it cost.** Receipts are slower when healthy, 25 ms for 14, and sheets now do gather for a shared flush and signature. We took that
trade, since the target is 100 ms, and a round's CPU fell by a fifth. Heats send a quarter more at 60 ms.

## MP-SPDZ

We built 3a0a7b1 with its own default compiler and ran it in turn with ours. The three pairs were 359 and 15.4 CPU-seconds, 431 and 13.9, and 457 and 16.8:
23, 31 and 27 times. So the target of 25 is met, but by less than the runs differ. Without AVX-512 we take 18.3, and MP-SPDZ was not run there;
against the same 431 that would be 24 times. What is left is mostly not arithmetic, which by the spikes is under a CPU-second for all seven. It is
[signatures](02-signatures.md), frames and the kernel.

## Wrong guesses

- **That the baseline would be slow.** It already met the headline target. The design did that, by making triples ahead, opening
  with five of seven and batching whole rounds; tuning took off a third.
- **That `--naive` would be 100 times slower.** It is 12 times, with 8 times the bytes and 7 times the CPU. It loses only the compiler's choice
  of mechanisms, and keeps the batching, the circuits and the protocol.
- **That two faulty operators would be the slow case.** On one machine they free cores. Only in a cold burst do they cost, and then slow
  ones cost more than dead ones, 3.5 s for 1.4.
- **That a benchmark would show the tail.** The two worst waits that we know of, of 10 s and 80 s, were found by the
  [simulator](71-what-the-simulator-found.md#ten-thousand-new-seeds).
