# Folded openings

## The problem

At 1 Gbit/s an operator's 60 MB of vectors, with two dead, take half a second to leave. [Journal 33](33-triples-or-not.md) found a way to halve them
under the same rule, and left it for two reasons: evidence would need a second form, and the secrecy tests could no longer read the wire.

## What was built

Operator x sends the hash of its second half v, and the fold u + xᵗv (`sharing::folding`). The receiver predicts four peers' second halves
from five folds and its own v, and checks all four hashes. An odd vector's v is padded with zeros, and a single group goes whole.

- **The message has no new field.** A whole vector is a multiple of 192 bytes and a folded one is 32 more, and the signed statement says which.
  So everything that only carries, compares or signs a vector stayed as it was.
- **Evidence** shows one group of five witnesses' folds and second halves, and of the accused's fold. The largest grew from 16 KB to 28.
  A wrong hash alone names nobody, since only whole vectors could show that it is wrong.
- **Liars are found at once.** With whole vectors a bad five fails at one group, which is remembered. A bad four fails only at a hash, after a pass over
  all the folds. So no set is tried twice, the least trusted peer's hash is checked first, and whoever spoilt a set is tried last from the next opening on.
  The audit, which lags by eight openings, would have been too late for a round of 23 exchanges.

## Figures

Nanoseconds for each AND on one core with AVX-512, the best of many runs of `kernels`:

| | hashing our own | opening | a set that fails |
| --- | --- | --- | --- |
| whole | 0.031 | 0.052 | |
| folded | 0.022 with the fold, and about 0.015 for the fold's hash | 0.102 | 0.025 |

Two known liars whose vectors always come first make five sets fail, which about doubles the cost of opening. Before they are known, at most 14 fail.

`round`, 60M ANDs in 24 layers over TLS on loopback. An operator's CPU-ms after the close, in three runs of each, taken in turn on a machine under a load of 80:

| | whole | folded | MB, whole | MB, folded |
| --- | --- | --- | --- | --- |
| healthy | 183, 206, 146 | 151, 169, 140 | 90 | 46 |
| two dead | 158, 154, 145 | 139, 158, 112 | 60 | 30 |

## Choice

Vectors are folded where the declared rate is below 10 Gbit/s. Folding does not seem to lose on loopback either, but the runs differ more than the two forms do,
it doubles the arithmetic between a vector's arrival and its value, and liars cost more. So one machine keeps what it had, until a quiet one says otherwise.

## Wrong guess

That a test could unfold what it hears. Seven folds lie on a polynomial with five coefficients, and the two halves have six. The second half's value is
just what is missing, and only somebody's own shares supply it. So the secrecy tests declare a long round trip at 10 Gbit/s, which gives wide gates with whole vectors.
Another test runs one computation both ways, and checks that each folded message is the fold of the whole vector, byte for byte.
