# A clearing price without a sort

## The problem

`capacity` and `market` read naturally as "sort by price, take running totals, find where they reach the demand".
Written so, they took about 1,900 ANDs a bid with small circuits and 2,500 with shallow ones: a billion ANDs for a
round, which is over 2 GB sent by each operator. A sorting network costs log² n a row, and most bids sit in the
large auctions, so a burst makes every bid dearer too.

## Options

1. **A better network.** Ours is Batcher's odd-even merge sort, cut off at each list's own length, with no padding.
   A row's first place must join its key to make it stable. While blocks of 2^k rows are merged, only k bits of the
   place differ, and the rest fold away. If nothing but keys is sorted, the place is left out. We saw no large
   factor left in it.
2. **Shuffle, then sort with opened comparisons.** n log n, but it needs a secret shuffle that stays robust with two
   cheaters, which is a new protocol. Not built.
3. **Do not sort.** Both rules want one order statistic: the lowest price at which the loads add up to a given
   amount. Find it from the top bit down: sum the loads of the candidates whose bit is 0, compare, keep one half.
   That is about 19 ANDs for each bit of the key, whatever the length of the list.

The third is `key_reaching` in the standard library, written in the language. It is also a median or a k-th
smallest. The compiler does not turn a sort into it: an author has to ask.

## Figures

For the default network, in 4 batches. Counts are exact. Times are the engine's own work, on a busy shared machine,
taken before the engine remembered its trees (see 20).

| | ANDs a bid | exchanges | core-ms |
| --- | --- | --- | --- |
| `capacity`, sorting | 2,491 | 742 | 1,082 |
| `capacity`, bit by bit | 990 | 974 | 531 |
| `market`, sorting | 2,453 | 678 | 1,096 |
| `market`, bit by bit | 1,003 | 852 | 541 |
| `capacity` at 5 times the bids, sorting | 2,929 | 3,260 | 5,391 |
| `capacity` at 5 times the bids, bit by bit | 959 | 1,049 | 1,164 |

It is deeper in a normal round, since each of 32 bits waits for a whole sum. At 60 ms either form takes over 20 s,
and we have no form of these two rules that is quick there.
(Later the search moved into the engine, and became four times shallower: see [138](138-sums-and-searches-in-fewer-exchanges.md).)

The sorting forms are in `experiments/sorting/`. A test holds the two forms to the same results.
