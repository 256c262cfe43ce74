# Which Ed25519

## The problem

The spike found that signatures would cost more than the secret arithmetic. A normal round has about 22,000
sheets. Each is verified by 7 operators, gets 7 receipts, and its bidder verifies 5 of them. Spread over a
window, they mostly arrive alone, so batching does not help much.

## Options

Both verify by ZIP-215. Microseconds a signature, best of 30, one core of a busy 32-core EPYC with AVX-512:

| | sign | verify alone | in a batch of 2 | 5 | 16 | 1,024 |
| --- | --- | --- | --- | --- | --- | --- |
| `commonware-cryptography`, on curve25519-dalek | 19.8 | 45.0 | 33.7 | 21.3 | 19.2 | 9.4 |
| `commonware-cryptography-curve25519` | 7.2 | 16.3 | 46.9 | 15.7 | 7.3 | 2.9 |

dalek has an AVX-512 backend too, but picks it when it is compiled, and the binary then fails on other
processors. The second library picks at run time.

## Choice

The second: nearly three times less, alone and in large batches. Its authors mark it alpha, which is the cost.
A test holds its keys and signatures against the first library's, and only `primitives/src/keys.rs` would
change to go back.

## Wrong guess

That any batch beats single checks. With this library a batch of 2 costs three times as much for each
signature, and a certificate's 5 only break even. Fewer than 6 are checked singly.

## Later: processors without AVX-512

The table above was all from one kind of processor. The machine that we benchmark on turned out to have only AVX2, and there the
chosen library falls back on plain code, where dalek has vectors. The same EPYC, with the library's AVX-512 switched off, best of 60:

| | sign | verify alone | in a batch of 2 | 5 | 16 | 64 | 256 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ours, falling back | 23.9 | 54.9 | 134.7 | 74.8 | 54.8 | 37.0 | 15.6 |
| on dalek | 20.7 | 44.4 | 35.4 | 26.5 | 23.1 | 19.0 | 10.5 |

So in a rush, whose batches have 6 to 64 sheets, batching gained next to nothing. On such processors a batch now goes to dalek. A single
check still has the last word on any batch that fails. Two operators must never disagree about a sheet, so a test holds both kinds of batch
to the single check on all 196 small-order cases of ZIP-215, and on keys and scalars that are out of range.

Before and after (6cad910, 87bdd58), in three alternating runs on a quiet 32-core machine with AVX2. `market` is the rule with the most sheets.

| | before | after |
| --- | --- | --- |
| `market`, bids that missed the close | 68,809, 3,878, 4,703 | none |
| `market`, receipts, p99 in ms | 1,430, 550, 522 | 393, 306, 408 |
| `market`, CPU-seconds | 245, 219, 221 | 197, 196, 199 |
| `lane` at full speed, CPU-seconds | 26.7, 19.1, 17.8 | 19.0, 17.1, 18.2 |

The host was busy during the first run before, and the last after. For `lane` the gain is within the noise.
