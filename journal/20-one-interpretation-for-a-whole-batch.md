# One interpretation for a whole batch

## The problem

A program describes one auction. A round has 2,000 of them and 400,000 offers, and they are very uneven: sizes
are log-normal, and the busiest carrier holds a fifth of an auction's offers. The arithmetic is cheap only 64 bits
to a word, and only if all auctions share each exchange. The spike that set our targets had it easy: 2,000
auctions of exactly 40 carriers with 5 offers each, one auction to a bit lane.

## Options

Only the third was built.

1. **One circuit for an auction, one auction to a lane**, as in the spike. Every auction is padded to the largest
   of its class. Padding is paid in triples and bytes, and it compounds: carriers in an auction times offers from
   a carrier. A class for each size multiplies the circuits instead.
2. **One circuit of scalar gates for the batch**, packed into words afterwards. No padding, but 40 million gates
   to build and schedule, which costs far more than running them.
3. **Flatten**, as Blelloch's NESL does for nested data parallelism. A variable is one column with a lane for
   each auction or row. A list adds only a table of where its runs end. A `Map` runs its body once, in wider
   lanes. A gate acts on a whole column's worth of one bit.

With the third, a reduction of n rows takes exactly n - 1 lanes of its body, whatever the other lists' lengths,
and the number of gates follows the depth of the trees, not the number of bids. The price is that lanes must
move between levels. That is local, and `pext` and `pdep` move 64 at a time if they keep their order, so every
tree and network here is laid out to keep it. Only a public sort goes through a transposition.

The circuit is lazy, and a gate lives only as long as something holds it. That one rule stands in for three
passes: dead gates never run, wires are freed after their last reader, and nobody has to name the roots when an
opening comes in the middle of a program. An opening runs *every* live gate up to its own layer. Had it run only
what it needs, `lane` would open the winner and then start on the second price from the bottom of the tree.

Folding works on whole columns of public bits, at run time. A party is 32 bits, but among 40 carriers only 6 of
them ever differ, so choosing a party costs 6 ANDs. A sum cast to `u32` costs only the bits that it has grown.

## Figures

`cargo run --release -p bulkhead-engine --example cost -- examples/lane.bh`: 399,526 bids in 4 batches. Counts
are exact. Times are for everything but the ANDs and openings themselves, and come from a 32-core machine under a
load of 40 to 75, where the same run varied by up to half.

| rule | ANDs a bid | exchanges | core-ms |
| --- | --- | --- | --- |
| `lane`, small circuits | 95.5 | 553 | 41 |
| the spike's, by hand, on even auctions | 94 | 379 | |
| `lane`, for the default network | 125.6 | 120 | 47 |
| the spike's shallow one | 147 | 93 | |
| `lane`, 5 times the bids | 93.6 | 173 | 117 |
| `lane --naive` | 1,076 | 192 | 298 |
| `capacity` | 990 | 974 | 451 |
| `market` | 1,003 | 852 | 541 |
| `tender` | 0 | 1 | 116 |

Unevenness costs almost no ANDs, but it does cost depth: the largest group of offers needs 8 levels where the
spike's needed 3.

Naive is 8.6 times the ANDs, not 100. It loses the carriers' own multiplications and public tie-breaks, but it
keeps flattening and trees, which are not a matter of mechanisms.

## What the profile said

Moving lanes took about 30% of the engine's time on `lane`, and keeping track of gates about a fifth. Three
changes took the least of 30 runs from 77 to 51 core-ms, back to back on the busy machine:

- The three planes of a share move abreast, since most of a move is counting where the next bits go.
- `_pdep_u64` showed up as a function of its own. It was called from a closure, which does not inherit
  `#[target_feature]` through an `#[inline(always)]` body. The spike had warned of just this.
- The table of known gates held weak references, and was swept after each run. Now it is emptied.

Later, `capacity` at 5 times the bids peaked at 393 MB. Each of its 32 sums had worked out the same tree anew, and
the pending gates kept all those routes alive. With the tree remembered by the list's shape, the peak is 225 MB,
for one batch at a time and the made-up workload, which alone peaks at 161 MB.

## Left undone

- Lists that have been reduced to one row still ride along to the top of the tree. By a count on paper, retiring
  them would save a fifth of the moves, or some 5% of the engine's time.
- A `Map` over one list inside a `Map` over another is quadratic, in memory too. A batch that needed more than 2^28
  rows at once failed, at every operator alike, until [92](92-when-a-bidder-sets-the-size.md).
