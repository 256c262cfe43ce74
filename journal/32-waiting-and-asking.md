# When to stop waiting, and when to ask again

## The problem

A triple costs 0.4 ns when all seven take part, and 3 ns with proofs. But the cheap check waits for the slowest
operator, who may be dead, or slow on purpose. And any frame may be lost, to a peer that may have restarted with nothing.

## Giving up hope

A block waits for stragglers only once five operators' products are in, since before that proofs would not help. It
waits 50 ms during evaluation and 300 ms ahead of need. Then the *pool* gives up, not the block: every later block
goes straight to proofs. Claims carry the products, so the all-seven check still runs whenever it can, and after enough
passes in a row the pool hopes again. The number needed doubles each time, so a peer that comes and goes can make us wait only
a few times. These numbers were reasoned, not tuned.

A peer that stays just inside the 50 ms gains little: 32 blocks are in flight, which is 250 million triples a second.

Operators need not agree on how much to make. Each joins in whatever three others have started, so two cheaters cannot
make anyone compute, and an operator that has forgotten the last round's size still does its part.

## Asking

Nothing is acknowledged. Whoever lacks something asks after 100 to 200 ms, and then ever more slowly. That alone would cost a
laggard one wait for each of hundreds of layers, so an answer also says how far its sender has got, and whatever lies
below that is asked for at once.

Our first version took every request for answers as a sign that somebody was stuck, which makes everyone answer even a named
cheater's claims. `a_named_operator_is_not_paid_for_again` failed, because operators that are merely catching up ask too.
A request now says which it is.

## What a peer can cost us

| | limit |
| --- | --- |
| vectors ahead of us | 4 MiB and 8 vectors in each stream |
| blocks ahead of us | 24 in each stream |
| sending again | all that we sent, once, and then 8 MiB a second |
| computing | one proof, and one answer for each prover, in each block that an honest operator wants |

The last is the weak one. A cheater that is not yet named can ask for proofs of a whole finished pool just at the close, and
so cost as much CPU as a cold round with one dead. It cannot be refused: an honest laggard asks in the same words.

## Measured

`cargo run --release -p bulkhead-joint --example round`: 4 streams of 200 layers, seven operators with 4 heavy threads each,
over TLS on loopback. The machine was **badly overloaded** (load 60 to 70 on 32 cores), so wall times are upper bounds, and CPU
times are inflated. An operator's CPU and bytes are of the median round.

| after the close | best, median ms | CPU-ms | MB sent |
| --- | --- | --- | --- |
| 60M ANDs, pool ready | 252, 622 | 338 | 91 |
| the same, two dead | 135, 444 | 245 | 61 |
| 60M, cold | 192, 214 | 434 | 140 |
| 60M, cold, two dead | 273, 295 | 736 | 95 |
| 300M, cold, two dead | 863, 873 | 3,042 | 466 |
| 1,000M in 500 layers, cold, two dead (one run) | 8,749 | 10,913 | 1,530 |
| 1M, pool ready: the cost of the layers alone | 55, 78 | 118 | 2 |

That cold beats warm in this table shows how much the load moved. An earlier run of the 300M case, at a load of about 100, took 4.5 s.

We expected the arithmetic to matter after the close. It is 21 core-ms of the first row. In a profile two thirds of the CPU went to
the links: the kernel, TLS, and copies. So what is left to win is in bytes and in the number of frames.
