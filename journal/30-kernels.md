# Kernels: what is written by hand, and what is stored

## The problem

A round is 40 to 80 million ANDs, and every mask in it is a sum over 15 seeds: 75 bits of AES for each
triple. The spike showed that this can be fast, but it was written for AVX-512 throughout, and nothing of it
ran on a laptop.

## Choice

All the algebra is plain Rust over 512-bit lines, compiled once for each kind of processor. Only four things
have versions of their own: AES, products in GF(8), products in GF(2¹²⁶), and the map from bytes to that field.
Tests hold each against the portable one, and a whole proof and its answers too.

Nanoseconds for each triple or AND, on one core of a busy EPYC (load about 60 on 32 cores), best of many.
`cargo run --release -p bulkhead-sharing --example kernels` prints this.

| | AVX-512 | AVX2 | portable |
| --- | --- | --- | --- |
| products | 0.38 | 1.2 | 5.0 |
| the all-seven check | 0.05 | 0.07 | 0.39 |
| products with their proof | 1.8 | 9.8 | 51 |
| answering 4 provers | 1.3 | 8.2 | 15 |
| an AND: masking, hashing, opening, multiplying | 0.35 | 0.81 | 3.4 |
| a sheet of 5 bytes into shares (for the sheet) | 375 | 595 | 1,375 |
| a sheet of 1,000 bytes (for the sheet) | 1,064 | 2,375 | 8,754 |

The portable column moved by up to 80% between runs, and the first by about a tenth. Even with two operators
dead, the portable kernels need some 4 core-seconds for a round, far inside the window.

## The pool stores no triples

A triple is 9 bits of shares, 67 MB for a round. But a, b and r are functions of the seeds, and only the public
correction d = ab + r comes from the network. So the pool keeps d and draws the rest again at the gate. Writing
the product as p·y + q·x + pq + d + r means that a and b are drawn once, to send, and r once, to finish.

Masking and multiplying together cost 0.23 ns an AND, the drawing included, which is 14 core-ms a round. We did
not build the stored version, since that is all it could win. Two things came free: a billion triples take 250 MB
(d, and our own products, for laggards), and a layer can be sent before its triples are finished.

## Block size

| triples in a block | products and proof | answering 4 |
| --- | --- | --- |
| 24,576 | 2.4 | 7.5 |
| 98,304 | 1.7 | 2.6 |
| 196,608 | 1.5 | 1.5 |
| 393,216 | 1.7 | 1.4 |
| 786,432 | 2.1 | 1.2 |

Small blocks pay for signatures and for building weights; large ones need more scratch than the core's cache holds.
The bottom is flat, and `Shape::STANDARD` takes 393,216.

## Wrong guesses

- **That the compiler would vectorise a GF(8) product.** It did, with a hundred or more shuffles in each loop.
  One hand-written sum of products took opening from 0.12 to 0.07 ns, and the all-seven check from 0.09 to 0.04.
- **That those shuffles were why a proof cost 3.5 ns.** Mending them changed nothing. Timing with mimalloc, which
  the product uses, in place of glibc gave 1.7: a proof takes about 2 MB of scratch, and faulted it in each time.
- **That the `aes` crate would do without AVX-512.** Called for 12 blocks at a time it gave 2.9 ns a triple. A dozen
  lines of AES-NI gave 1.1.

## Left as it is

Without GFNI the byte maps are tables indexed by shares, so a proof's timing depends on the cache. ARM has hardware
AES through the library, but no hand-written carry-less product, and we had no such machine to try.
