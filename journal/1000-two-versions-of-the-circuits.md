# Two versions of the circuits in one binary

## The problem
The circuits' hash covered every byte that a worker was built from, so a release that differed by one comment had other circuits. With three operators upgraded and
four not, neither side had five. Results waited until the fifth had upgraded and a motion was passed. Two things were needed: a hash that ignores what picks no mask, and a
way for one binary to run the previous circuits beside its own, without anybody merely claiming that it does.

## Options
| option | why not, or why |
| --- | --- |
| Derive masks from a hash of the plan | Triples are made before the close, and the plan follows from the agreed sizes and from released values. All preprocessing would move after the close |
| Compare a hash of the plan before each layer | One honest share and two cheaters' open a value, so the comparison must end before the share leaves. That is one more exchange for each stretch between releases. An operator that restarts on another build would also vote twice. Sent along with the layer, the hash tells only what the opening itself tells |
| A frozen copy of `circuit` and `engine` for each version | 16,000 lines twice, and the batching in the worker besides |
| A version number that the developer raises, with pinned transcripts | Transcripts are samples. A slip on a path that they miss leaks bids, and the command that pins them again is just what a hurried developer runs |
| **Hash the source as each version reads it** | Chosen |

The first four were argued, and not built.

An edit is marked `changed!(version, new, old)` or `added! { … }`. The build script resolves the marks both ways, drops comments and tests, and hashes each reading.
The previous reading has the last release's hash exactly if it is that release's code, so it is a frozen copy that takes no room. A slip gives a hash that nobody has,
which pauses results and leaks nothing. Nothing is pinned, so work on the engine needs no extra step.

Two traps in the hashing became tests. `2 * changed!(v, 0, a + b)` would read as `2 * a + b`, so a mark may not be an operand. And dropping whatever follows
`#[cfg(test)]` could swallow a struct's next fields, so only modules of tests are dropped.

## What the hash no longer covers
rustc and `Cargo.lock` are out, or no security update could be rolled. Instead each process clears five made-up auctions of four rules at its start, narrow and wide,
and every gate's inputs go into the hash. That takes under 0.1 s of processor time in a debug build. The rules are stored compiled (48 kB), since a new compiler of rules must not change the hash. This is weaker than hashing
rustc's version, because it samples. The known way for rustc to change a circuit is the order of equal items in an unstable sort. The circuits had no such sort, and a test now refuses one.

## A last guard, which was half there
The plan was a running hash in each opening, to stop a worker that differs all the same. An opening already compares more than a hash would: the values. But only the
folded form needed our own vector among the five. The plain form took any five, so a worker with other wiring of the same sizes would open by its peers' shares, and
send every further layer. Now both forms need our own. That costs one comparison and no byte. The first wrong layer still leaves, as it would under the hash, and its
sender can be named for it.
