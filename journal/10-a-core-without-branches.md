# A core form without branches, records or absent rows

## The problem

Three things read a program: the label checker, the splitter, and an engine that runs thousands of auctions at once on
bit-sliced shares. Every construct in the form that they read has to be got right three times, and a mistake in the
first is a leak. The source language, though, has to be comfortable: records, optionals, filters, `if`, closures.

## What was planned, and what was built

The first design for the core had an `if` with nested blocks, and lists with a built-in flag for each row. Both were
dropped on paper, before anything used them. Neither was built, so there is no measurement against them.

- **No `if`.** Whether a condition is public is not known until labels are inferred, and even a public one differs between
  the auctions of a batch, so the engine would run both arms anyway. Lowering therefore always runs both, joins with
  `Select`, and hands each effect the conditions above it as an operand, `when`. The checker needs no program-counter
  label: an implicit flow is an ordinary edge from a `Select`'s condition or a `when`. The price is that an expensive arm
  under a public condition is always paid for. None of the twenty examples has one that matters.
- **No absent rows.** A core list is dense and its length is public. A filtered list is the same columns and one more, of
  booleans, about which only lowering knows. With flags built in, a reduction would have had to mean "if both rows are
  there, combine them, else take the one that is", which is two more selections of the whole row at each node. With the
  flag as data, `min_by` compares `(absent, key)` once and selects once: 33 bits instead of 32.
- **No records.** Each scalar is its own variable, so each has its own label and mechanism. In `lane` an offer's sender
  stays public through a filter on its secret transit, with no rule about fields anywhere in the checker.

Four operations have a body (map, reduce, scan, loop). Update, concatenation, compaction and choosing between lists of
different lengths are written in terms of the rest.

## The danger that this creates

A value now has bits that the source cannot see: what a `None` once held, and where a filter dropped rows. Releasing the
columns as they stand would be well labelled, and would leak. In `lane`, `winner` is `None` when the best price is above
the reserve, and its hidden half is then the cheapest carrier. So a declassification is lowered to: compact each list,
release each flag, and release what a flag guards only `when` that flag. `a_release_says_no_more_than_its_value` runs
pairs of secrets that give the same source value and compares every released bit. Equality and indexing blank the hidden
half as well, and the operations that show empty slots can be named only inside `std.bh`.

One wrong turn, caught on paper: choosing between two lists as "both, end to end, each masked by the condition". It needs
no padding, but `if c { xs = xs.push(x); }` in a loop would double the list at each step. Lists are padded to the longer instead.

## From earlier work

From Viaduct: labels with a reader and a trust half, explicit downgrades, and turning a secret `if` into selections. We do
that for every `if`, before labels. From NESL: whole-list operations with nested bodies, which flatten into wide batches.
Not taken from Viaduct: unbounded loops, and input or output at any point of a program. With an open set of bidders over
an asynchronous network, each input needs an agreed close, so interaction comes in stages and rounds. Its Battleship and
guessing game became a program with lasting state and one with five stages.
