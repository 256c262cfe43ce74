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
