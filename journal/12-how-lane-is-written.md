# How `lane` is written, and what each way costs

## The problem

`lane` must read like its rule and yet cost what a hand-made circuit does: about 94 AND gates an offer with ripple
comparisons and 140 with shallow ones. No auction rule may be written in Rust, so the compiler cannot recognise it. The
savings have to come from a general library.

## What was tried

Each is a small edit of `examples/lane.bh`, counted by `cargo run -p bulkhead-engine --example cost` on a normal Tidewater
round of 399,526 offers. These are counts, so the machine does not matter. Each pair is ANDs an offer, and exchanges.

| way of writing it | fewest gates | fewest exchanges |
| --- | --- | --- |
| **each sender's best, public tie order, two smallest, reserve last** | **95.5, 553** | **128.4, 122** |
| the same, with the tie-break in the key: `(price, number ^ auction)` | 99.4, 603 | 133.3, 122 |
| the same, testing every offer against the reserve first, as the rule's text does | 128.3, 554 | 186.6, 124 |
| as the oracle does: the minimum of all, then the minimum of the other carriers' | 157.5, 828 | 214.5, 181 |
| each sender's best, then a secret sort of those | 268.9, 1185 | 331.2, 286 |

## Why the winner wins

- **The reserve is tested twice, not 200 times.** If the best offer is above it, all are; and a rival above it is replaced
  by it anyway. This is the one place where the program departs from the order of the prose, and it saves a quarter to a third.
- **Most comparisons are within one carrier,** where only a minimum is needed. Only one offer for each carrier goes on to the
  dearer tournament that keeps two. The group's key supplies the sender, so that is not selected at each node either.
- **Ties are settled by position.** Reductions keep their order and sorting by a public key is free. We expected this to
  matter more than it does: with the tie-break in the key the cost is only 4% higher, since the engine drops the key's
  high bits, which are zero in every lane.
- **`smallest` swaps two sorted arrays whole,** and remembers with one bit which came first. The obvious merge, which keeps
  each in place and shifts one, needs six 33-bit operations a node for two places, and this needs five. That was counted on
  paper, and the obvious one was not run.

Every one of these is accepted by the checker and means the same, and the worst costs 2.8 times the best. An
author who writes it the obvious way loses a factor of 1.7, not 100. `docs/language.md` says what things cost.

## `capacity` and `market`

The obvious program sorts the offers by price, fills them, and sorts them back to add up each carrier's. The first versions
here sorted once, and carried only price and loads, to find the marginal price; each offer then compared itself with that,
and those at the margin shared what was left by a running total in bidder order. That still cost 2,000 to 2,600 ANDs a
bid. It showed that the sort was wanted only for one number, and `key_reaching` now finds that number bit by bit. The
versions that sort are in `experiments/sorting`.
