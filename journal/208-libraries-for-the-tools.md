# Libraries for the tools

## The problem
The tools had three things written by hand that common libraries offer: the percentiles of a report, the distributions of the made-up
traffic, and the web page of `bulkhead explain`. A reader has to check each of those, and need not check a library that they know. We tried a
library for each. The conditions were that no reported wait becomes less exact, and that no seed changes its meaning.

## Percentiles: replaced by `hdrhistogram`
The old code rounded each wait up to three decimal digits, and counted the waits in a map. That overstates a wait by up to 0.1% if it begins
with 999, and by up to 1% if it begins with 100. A histogram with three significant digits overstates any wait by less than 0.1%. It too
rounds up, so a report still never shows a shorter wait than the history has. A new test compares both percentiles and the maximum with those of
the sorted waits, for 402 sizes of sample.

It has three costs.
- The figures are no longer round. A wait of exactly 50 ms is now shown as 50.015 ms.
- A histogram is a dense array, of at least 16 KiB. The player had one set of figures for each party, which would not do for a load with many
  thousands of parties. Each party now keeps a plain list of its waits, and one histogram is filled for the round.
- The code is no shorter. The library's own encoding is binary, so we kept the map as the form in a slice's report, and convert to and from it.

## The page of an explanation: replaced by `maud`
The old page was joined from strings, and each name had to be passed through `escape` by hand. We found no place where that was forgotten.
But the page shows a stranger's program to someone who is deciding whether to trust it, so a slip would matter. With `maud` every splice is
escaped, and the style sheet is the one exception. The old code also found comments by searching its own HTML for `//`. The new code splits each line of the source first.
For the eight rules in `examples/`, the old and the new pages have the same elements, attributes and text, but for white space and empty `class` attributes.

We did not try `askama`. The page is mostly small functions that call each other, which `maud` leaves as Rust, while `askama` would move them into template files.
The agent's page is static files, and needs neither.

## Distributions: one replaced, one kept
**Which party bids** follows Zipf's law, and was a search in running totals. It is now `WeightedIndex`, from `rand` itself. That takes one random word for each
draw, as the old code did. We compared the old and the new generators for four rules and six seeds, whole and in slices. All of
the 3,076,420 rows and listings were the same. The two round that word differently in its last bit, so a draw could differ, though none did.

**The normal variable** is still our three lines of Box and Muller. We first replaced it with `Normal` and `LogNormal` from `rand_distr`, taking it
that only the distribution mattered. But those draw other numbers from the same seed, and five seeds that once failed with all 640 bidders
are kept as tests (`make seeds`). Each would have come to stand for another workload, and so would the seeds of earlier benchmarks. Three lines are not worth that, so we took the change back.
