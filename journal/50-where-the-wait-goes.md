# Where the wait goes

## The problem

A normal round is computed in some 70 core-ms of arithmetic, which four streams could do in 20 ms. The wait from the close is ten times
that. We wanted to know where the rest is, and whether a setting or a small change would remove it.

## The parts

Timers in a temporary patch on 6025d4d, on a quiet 32-core machine. Two operators are dead; each figure is the median stream's, or the range
over six rounds.

| step | ms | |
| --- | --- | --- |
| seals, holds and the log | 27 to 56 | four flushes in a row |
| a stream's first message | 23 | resolving versions, transposing shares, building gates |
| its own work from then on | 50 to 55 | gates, masks, signatures, checks |
| waiting for the slowest of four peers | 77 to 92 | 151 vectors, so 0.55 ms each |
| certificates, and 640 clients that verify and decrypt | 46 to 53 | the clients share the machine |

Healthy is *slower* than two dead, since seven operators share the cores and have twice the links of five.

No function has over 10% of a profile, and the kernel has 30 to 40%. A frame costs tens of microseconds whatever is in it: 128 layers
with nearly nothing in them took 86 CPU-ms an operator, and with 50 million ANDs 206.

## Settings

The computation alone, in ms, for three rounds of one run each. The first row was run twice, and differs from itself as much as from the
others.

| | healthy | two dead |
| --- | --- | --- |
| as it is | 345, 250, 229 and 216, 200, 185 | 208, 165, 169 and 156, 186, 145 |
| smaller circuits: about 220 vectors | 251, 249, 219 | 183, 212, 178 |
| in between: about 173 | 226, 205, 200 | 255, 279, 216 |
| 2 streams | 241, 239, 206 | 215, 207, 177 |
| 8 streams | 260, 244, 243 | 208, 168, 164 |
| 2 threads for links, not 4 | 215, 202, 187 | 161, 161, 249 |
| 8 threads for links | 231, 215, 196 | 218, 205, 181 |
| a waiting stream spins for 0.3 ms | 218, 211, 189 | 222, 189, 179 |

We changed none of them. This is also the only fit that the [cost model](21-small-against-shallow.md) has had on one machine: its default
is no worse than either smaller circuit.

## What was changed

These came from profiles on a busy machine, and were measured only together, against the [baseline](51-against-the-baseline.md).

- Sheets become shares, and are sorted, while they arrive.
- Memory for the computation is touched before the close, and freed memory is kept from round to round. Huge pages are off, since they
  doubled a worker's size.
- The thread that slept last is woken first, so four streams keep finding the same four heaps.
- A frame is copied twice less on its way through TLS.
- Only three operators send a long excerpt of results. The others send its table of contents.
- In a rush, sheets gather for 4 ms and share a check, a flush and a signature.

## Considered, not built

- **Most of the work before the close.** It is the one idea that could take an order of magnitude off. But a replaced bid voids every
  comparison above it, each attempt needs its own masks and its own trip through the log, and half of all sheets come in the last twentieth
  of the window, touching nearly every auction. What is left after the close has fewer ANDs and all of the layers, which are the larger part.
- **Starting on a guess** that every sheet will count, up to the first message, while the log agrees. It could hide the 23 ms. A mistake in
  it would put one mask on two inputs, and real bidders race the close, which spoils the guess.
- **Steering by the winner** once it is released. The price is needed only for the winner, but both come out of one tournament, side by side.

## Wrong guesses

- That bytes were the cost. [Halving them](33-triples-or-not.md) saved a tenth of the joint computation's CPU at best.
- That waking threads was. Spinning made no difference that we could see.
- That touching memory ahead was free. Done anew for every round, it found the kept memory too broken up to reuse, and a worker grew to
  970 MiB in ten rounds. Now it touches only what the last round did not use.
