# What two liars cost Region

## The problem
With two lying, Region [left 26,000 to 75,000 timely bids unsaved](1062-region-on-one-machine.md#with-two-lying), with receipts of 4 s and 660 s of processor time. With two dead, on another machine, it had met every target.
We guessed that the liars' wrong pad keys set off appeals, and next that 10,000 clients' flushes held up the operators' on the one disk. Both guesses were wrong.

## What we measured
We counted the clients' frames by kind, and sorted waits and processor time by the second. Each row is one run of `region-lying` at c6dd144a, on one seed. The oracle did not check them.

| machine | | the host withheld, s | results, s | receipts, s | operators' CPU, s | unsaved |
| --- | --- | --- | --- | --- | --- | --- |
| AVX-512, ahead of other work | | 4 | 1.84 | 0.37 | 318 | 0 |
| | huge pages | 5 | 1.93 | 0.37 | 305 | 0 |
| | all on 12 of its 32 cores | 4 | 2.75 | 0.98 | 318 | 14,969 |
| | beside 1,000 other nodes, with 3 cores in the rush | 8 | 17.5 | 16.9 | 388 | 157,814 |
| AVX2, nothing else running | | 9 | 1.96 | 0.42 | 565 | 0 |
| | profiled | 21 | 1.80 | 0.40 | 537 | 0 |
| | all disks in memory | 2 | 1.75 | 0.37 | 503 | 0 |
| | that, with huge pages | 29 | 1.83 | 0.37 | 527 | 0 |

**Bids go unsaved when the machine lacks cores in the last 3 s.** On 12 cores, all that missed were due in the last 2 s, and half of their wait was in the players, before they were sent.
Operators and players then need 12 cores with AVX-512, and 22 with AVX2, about half each. The refused runs had lost 538 to 1,011 s to the host.

**Liars do next to nothing to clients.** Each asked each operator for pad keys once. No sheet was sent twice, and nobody asked for a proof.
They do make honest operators prove every triple, as dead ones would.

## The mend: byte maps by PSHUFB
Without AVX-512 those proofs' kernels were 27% of the workers' time, against 5% with it. One had 15%: the map from a byte to a field element, which was two scalar lookups of 16 bytes each.
It now keeps the tables by columns, and one PSHUFB looks up 32 bytes. That also takes the same time whatever the shares are.

| `kernels` at the level `avx2`, ns for a product | before | after | with AVX-512 |
| --- | --- | --- | --- |
| making and proving | 6.3 | 3.8 | 1.2 |
| answering six others | 9.3 | 3.6 | 1.4 |

With nothing else changed for speed, three checked runs then took 490 to 496 s, where the two above had taken 537 and 565. Those were other seeds on another VM of the same kind.
That is 0.52 of 5a4d5fe7's time, and the target is 0.35. `benchmarks/results.jsonl` has each run. The host withheld 7, 53 and 31 s from them, and 3, 809 and 3 s from the old commit's.

## What is left, of the workers' time with AVX-512
| | share | |
| --- | --- | --- |
| before the window opens: handshakes and first questions | 28% | once for each link |
| output keys, 15 multiplications for each party | 13% | once an epoch. A table shared by the 15 would save a third by our count, which is not worth curve code of our own |
| the kernel's sockets and wake-ups during the window | 15% | |

Huge pages gained 4% on one machine and lost 5% on the other, so they stay off. VAES and VPCLMULQDQ on 256 bits might save 4% on the second, and were not built.
