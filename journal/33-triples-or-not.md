# Triples, prepared masks, or multiplying directly; and how to open

## The problem

With triples an AND costs three bits to each peer, two of them after the close, and after the close the links take two thirds of
the CPU. Other designs send less.

## The options

`experiments/multiplying` builds them all on the product's kernels, proof and links. Each really computes, and checks its result.
It has since been deleted, because the product's crates moved on. It builds at commit d88db87.

| design | ahead | after the close |
| --- | --- | --- |
| **triples** | products of random bits: 1 bit | open x + a and y + b: 2 bits |
| **masks**, prepared for the circuit | products of the wires' masks: 1 bit | open the masked output: 1 bit |
| **direct** | nothing | products of the wires themselves: 1 bit, checked by all seven or proved, layer by layer |

Direct products must be checked before they are used. If the check were put off, honest operators could go on from different values.

With triples we also tried two other ways to open:

- **relay**: Damgård and Nielsen's batched opening, the form of relay that trusts nobody. Two hops, each with a third of the bytes.
- **digests**: the whole vector to two peers, and its signed hash to the rest, who predict it from three vectors and compare.

The experiment flatters all the challengers. It handles no loss, it is told who is dead, its circuit is known ahead, and it has no linear gates.

## Figures

50M ANDs in 4 streams of 128 layers; the burst is 251M in 160. Each cell is an operator's CPU-ms after the close, in two runs.
The machine was badly overloaded (load 55 to 130 on 32 cores). Wall times on loopback differed up to eightfold between the runs, so we draw
nothing from them. `experiments/multiplying/compare` repeats it all.

| | triples | masks | direct | relay | digests |
| --- | --- | --- | --- | --- | --- |
| healthy | 213, 243 | 151, 149 | 207, 205 | 308, 332 | 160, 158 |
| two dead | 189, 186 | 149, 120 | 525, 701 | 321, 323 | 172, 129 |
| healthy, cold | 314, 294 | 251, 259 | 205, 190 | 441, 300 | 280, 316 |
| burst, two dead, cold | 1,876, 2,266 | 1,916, 1,978 | 1,928, 2,014 | 2,408, 2,327 | 1,874, 2,170 |
| MB after the close, healthy | 76 | 38 | 38 | 51 | 25 |
| MB after the close, two dead | 50 | 25 | 28 | 34 | 25 |
| **seconds**, two dead, 60 ms round trip | 4.4, 4.2 | 4.3, 4.2 | 8.9, 8.5 | 8.7, 8.3 | 4.4, 4.1 |

Making ahead cost about 90 CPU-ms healthy and 320 to 450 with two dead, for every design but the direct one.

## Choice

Triples, opened all to all. The case that counts is two faulty.

- **Direct** wins when healthy and cold, and needs no pool. With two dead it costs three times the CPU after the close and twice the
  round trips, and when healthy it waits for the slowest of seven in every layer.
- **Masks** are the best on paper, by 20 to 40%. But our circuit depends on which bids arrive, and an input's mask on its sheet's
  header, so nothing could be prepared before the close; and cold it gains a fifth at most. For both this and the direct design, proving needs every wire
  as 15 planes, one for each seed, in place of 3. Every linear gate and every move of lanes would cost five times as much, which the experiment does not count.
- **The relay** saves a third of the bytes and loses on all else: twice the hops, twice the frames, and seven signatures for one.
- **Digests** save 10 to 35% of the CPU and half to two thirds of the bytes, with no more hops. They are the one to take up if links become the limit.
  We left them because each layer then waits for two *particular* peers. Getting round a slow one takes a timer and a way to change
  peers, on the very path where a cheater can now cost us nothing.

## Later: half the bytes, and nobody to wait for

What we held against digests can be avoided. Cut a vector into halves u and v. Operator x sends everyone u + x²v, and the hash of v.
Any four peers and the receiver's own shares then fix both polynomials, and the four hashes check them. So the rule is what it was,
five operators on one polynomial, with no timer and no particular peer. A peer learns nothing that the whole vector did not tell it.

The experiment has it as `folded`. An operator's CPU-ms after the close, back to back on a machine under a load of about 40:

| | all to all | folded | digests |
| --- | --- | --- | --- |
| two dead, two runs | 221, 215 | 189, 196 | 193, 194 |
| healthy, one run | 206 | 220 | |
| MB, two dead | 50 | 25 | 25 |

That is a tenth of one part of the wait at best, so it stayed an experiment: evidence of a lie would need a second form, and the secrecy
tests could no longer read what was opened off the wire. On a link of 1 Gbit/s it would save 0.2 s of a normal round, by arithmetic,
and it replaces digests as the thing to take up there.

## Wrong guess

That half the bytes would be half the cost. Masks halve them and save a third, because a frame costs much the same whatever its size:
200 nearly empty layers took 118 CPU-ms (`32-waiting-and-asking.md`).
