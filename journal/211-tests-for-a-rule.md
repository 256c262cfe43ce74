# Tests for a rule

## The problem
A rule that moves money could not have a unit test. Its author could only write a workload folder, run `eval`, and read the lines. The first property written for
the tutorial's rule showed what that misses: a carrier that bids alone wins, and is paid `None`. The tutorial had always had that mistake, and now ends by finding it.

## Where the tests go
These options were weighed, and only the last was built, so there are no figures to compare.

| option | why not, or why |
| --- | --- |
| `test` blocks in the rule's file | A motion puts the source into the log, so every node would parse tests, and a new test would change what is deployed |
| A workload folder and a `results.jsonl` for each case | A case of three bids takes four files or more, and its bids are far from its results |
| One TOML file beside the rule | Chosen. The parser was a dependency already, and a case fits on a screen. TOML has no `null`, so `None` is `"none"`, which no party can be called |

A case becomes a `Workload`, so `evaluate` and the cluster's player run it unchanged. A case must list every output, because an extra one may be a leak.

## Properties
A property is an expression of the language, so an author learns nothing new and Rust knows no rule. `test` sets it into a second program, the checker,
which it writes from the rule's interface. The crates that nodes are built from did not change.

An output may hold lists, and an input may not. Writing each trial's outputs into the checker as literals would mean lowering it again for every trial and
every step of shrinking. Instead each list in the outputs' type is one more input, whose rows name the row that they lie in, and the checker is lowered once.
The first attempt rebuilt the whole value and then took it with `first()`, which the language refuses for rows that hold lists. It now takes the flat row first.

The checker cannot call the rule's functions. That costs some repetition, as `lane`'s price shows, but a property that called a wrong function would agree with it.

Random bids come from `Arbitrary`, which already leans towards ties and the ends of each range. It is not built on `proptest`, and the bids of a written case must shrink too, so
shrinking is a greedy search on the workload itself. Lowering one value at a time cannot shrink a tie, so equal values are first lowered together.

## What was seen
One mistake was planted in each of six examples. Each fails a case, and random bids alone find each through a property. `cargo test` repeats that. The planted mistakes
are coarse, so this says little about rare ones. A tie shrinks to two bids of 3, and a failure that needs state to two rounds and one deposit of 1.

On a busy machine, a debug build found and shrank the mistakes in `lane`, `capacity` and `market` in under 0.1 s each. A case on a cluster of seven took 1 to 2 s.
