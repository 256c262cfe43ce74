# Heats: several levels of a tournament at once

## The problem

With operators 60 ms apart, `lane`'s 112 exchanges were 3.4 s of a 4.2 s wait. Most of them belong to the thin tops of
its two tournaments, where a level has few comparisons and still takes 7 or 9 layers.

## What a heat is

A few entrants meet, each against every other, in the 6 layers of one comparison. A row's place is the number of rows
that come before it. That count is kept as a polynomial with one term, so adding two counts is one layer of ANDs, and
the coefficients are the flags "is first" and "is second". One more layer puts each row in its place. Eight entrants
take 10 layers in place of 21, for 28 comparisons in place of 7.

Which levels become heats is a shortest path from the foot of the tree to its top. It is priced from the lists'
lengths, the widths of key and row, and what a layer is worth, all of which are public.

## Where to put it

Only the last was built.

| option | against it |
| --- | --- |
| a new operation, "the first k rows" | new rules in the label checker, the validator, the interpreter and both pruners |
| `Sort` with a limit | its results are lists, so the runner-up would carry the fields that only the winner needs |
| the minimum, and then the minimum of the rest | dearer in the small form |
| the engine recognises a merge | it rests on a promise about `Reduce`, as associativity does |

The engine follows each yield of a body back through its selections. In a merge, a field at one place comes from the same
field at that place or an earlier one, on either side. That gives the layout, and the first condition gives the order.
Only the library can write a `Reduce`, and a body that does not fit runs pair by pair as before. So the library, the
compiler and the small form did not change. Arrays of more than four places are not played in heats.

## Figures

ANDs an offer and exchanges, counted exactly, on 399,526 offers in 4 batches:

| `lane`, compiled for | pairs only | with heats |
| --- | --- | --- |
| `--for-rtt-ms 0` | 95.5, 553 | 95.5, 553 |
| the default network | 125.6, 120 | 131.5, 93 |
| 60 ms, 1 Gbit/s | 145.5, 112 | 161.3, 64 |
| the same, 5 times the bids | 114.4, 119 | 120.9, 79 |
| any cost in ANDs | 183.2, 108 | 181.5, 59 |

Seconds from the close to the last result, on real processes on a busy 32-core machine, old and new in turn. The links
are 60 ms and 1 Gbit/s, two operators are dead, and every result agrees with the oracle.

| | pairs only | with heats |
| --- | --- | --- |
| a normal round | 4.45, 5.04, 4.68 | 3.21, 3.31, 3.38 |
| 5 times the bids | 9.67, 10.30, 9.48 | 6.72, 7.50, 6.63 |

The busiest operator sent about a fifth more in the normal round, and held 525 MiB where it had held 420 to 450. The old
binaries were a few commits older than this change. With no delay on the links, the load hid any difference: the medians
of 15 runs were 0.50 s before and 0.51 s after, and each side ranged from 0.3 s to over 1 s. The model expects to gain 10 ms.

Three planted bugs were each caught against the interpreter: rivals' places swapped, a third place ignored, and a captured
value read from the wrong auction.

## A wrong guess

We thought that the price of a layer would be bound enough, with a limit on one stage for memory's sake. But heats can
cost the square of their rows. With layers at any price `lane` took 269 ANDs an offer for 53 exchanges, and the estimate
said 1,313, since its few auctions never met the limit. Now a layer is worth at most 6 ANDs a bid to a heat. That holds at
any scale, and the estimate says 195 for 181.5. Small rounds pay for it: a tenth of the bids take 50 exchanges at 60 ms,
where they could take 38, and took 96.

## Left undone

`capacity` gains little (917 exchanges to 885 at 60 ms) and `market` nothing, since they wait in `key_reaching`. A copy of
that which finds two bits a step took `capacity` from 1,051 ANDs a bid and 885 exchanges to 1,356 and 518. By arithmetic
that saves 9 s at 60 ms and nothing on one machine, and its small form is a third dearer. So it would have to be chosen
by the network, and the library cannot see that. Its answers were not checked.
