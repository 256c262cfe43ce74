# A hash of the circuits

An independent attack ran one honest operator on a release in which one tuning constant differed. The program's hash was the same, every result was
right, and nobody was named. Two operators that only listened solved for 20 or more of the 32 price bits in 511 offers: the upgraded operator had
put its peers' masks on other wires.

We knew of the danger, and guarded against it by hand: raise `Compiled::VERSION` when a test's fingerprint changes. The attack tried 17 such changes,
and the fingerprint missed 12. One of our own commits had already made one. And raising the version was so dear, since every rule had to be deployed
anew and lost its state, that there was every reason not to notice.

## What should name the circuits

| | |
| --- | --- |
| More fingerprints | They sample. The attack's constants mattered only at sizes and prices that the samples did not have |
| A hash of each window's plan, in the masks' names | Products are prepared before the bids are known, and so before the plan. A plan also depends on values that are opened on the way |
| A hash of the binary | Operators build for different machines, and debug and release builds could not meet |
| A hash of a list of sources: `circuit`, `engine`, `sharing`, `joint`, the worker's table | This was the design that we started from. Reading `clearing.rs` showed that the list was already short: that file picks the stream that passes on dormant state, `lasting` numbers the pads, `protocol` resolves which bids stand, and `intake` says which sheets count |
| **A hash of the worker and of all that it depends on** | Nobody keeps a list. `deployment/build.rs` follows the manifests, and adds `Cargo.lock` and the compiler's version |

The price is that a comment in `intake` makes a new release of the circuits. That costs one motion, and results wait from the third operator's upgrade
until it is enacted. With ten minutes between closes we prefer that to a list that may be wrong.

## Why a serial as well
With the hash in the masks' names and nothing in the ledger, two releases would share no mask, but nothing would say which of them is to compute. A
second thing picks masks too, the network that circuits are tuned for, and more may come. So the ledger holds hash and network under a serial, each
motion raises it by one, and the serial is in the name of every block and every vector. A motion names its serial, so an approval that is left
lying about cannot be enacted after a later move.

The worker compares hashes in one place, before it starts a computation. It goes on with everything else: a worker on another release gives
receipts, seals, and serves the records that it adopts.

## On real processes
`checks/releases.py` builds releases that differ in one line, and has each log a sketch of what its masks cover. The rule is `budget`, with 24 auctions
at 60 ms. In the control, one operator ignores the hash for one round. In the real run one operator changes release in an open window, four more are
killed in the next computation and come back on the new release, and the motion follows.

| one line | control: masks on two values | named | real run | named |
| --- | --- | --- | --- | --- |
| the price of a product | 74 of 2,592 | nobody | 0 of 8,338 | nobody |
| the gates that a tournament may spend on a bid | 192 of 2,592 | the honest operator | 0 of 9,416 | nobody |
| how many gates may be pending | 34 of 2,592 | nobody | 0 of 8,224 | nobody |
| an auction's weight in a batch | 260 of 2,592 | the honest operator | 0 of 8,242 | nobody |

Every real run saved all 1,436 bids and gave the interpreter's results. The control earned its place at once: our first choice, `OVERLAP`, changed no
circuit of this workload, and would have passed while showing nothing. Halving the tournament's gates stopped mattering too, once products had one price, so
that release now allows none. The script also first killed the four operators one after another, and
the last of them had time to finish the window.

## What is left to people
The hash cannot tell a retuning from a release that gives other results. That still takes `Compiled::VERSION`, and a test now pins results and carries
to it, in place of the two that pinned plans. [The next entry](161-a-window-that-is-computed-twice.md) says why it matters.
