# Silence, pins and tables

Three ways were left in which the compiler or a build could give a secret away.

## Silence cannot steer a release

Whether a party has bid was trusted, so its silence could pick which of another's secrets was released. And a sealed bid could be fitted to an open one. [Three attempts](bugs/1434-silence-can-steer-a-release.md) had failed or stayed unfinished.

| option | against it |
| --- | --- |
| Label presence like the value (7a49b5c8) | It refused 28 of 45 examples, since an `endorse` covers columns and no length |
| Give each row's presence that row's label, and the length the family's | The core form has no variable for a length, so every list would need a second label, in the validator too. Not built |
| **Let any `endorse` of an input cover its presence, and follow the others by a separate analysis (da9df883)** | One `endorse` covers every use |

That attempt refused `private_load`, which only answers each carrier that asks. The guess was that it confused slots with lengths. It had four other causes, each of which hid the next:

1. `by_sender` reads each group's first row for its key, and asks whether the group is empty. A group always has a row, so that counts nothing.
2. The release of a table passes its public flags through `declassify`, which looked like a release to all.
3. A list within an answer counted as being as long as the table. Lengths are now followed level by level.
4. Such a list is moved by its row's position, which follows from the table's length.

The first and the last are recognised by their form (`labels::idioms`), and whatever only resembles them is refused. An `endorse` that only covers a count no longer draws `unused-endorse`.

Of the examples, only `vetted` changed: its list is an announcement, and now says so. An open input that reaches a sealed one only through state must say so too, since the analysis does not count rounds. No gate is added. Deployed rules are spared both refusals.

## Builds cannot differ

The circuits' hash takes its libraries from `Cargo.lock`, which `cargo install` ignores without `--locked`. `crates/pins` now requires each of those 259 libraries exactly, for a target that does not exist, so none is built on that account.

We resolved the workspace afresh, without its lock. **With the pins all 259 had the locked versions. Without them 9 had others.**

| other option | against it |
| --- | --- |
| Ask Cargo in the build script what it has resolved | It would resolve again, and need the network. Honest builds would get different hashes, and wait for each other |
| Fail a build without `--locked` | A build script cannot tell, and the promise P261 allows such a build |

A pin binds only within a compatible range. A library that accepts several major versions of another could take a new one beside the pinned one. None did.
A pinned version that is yanked stops a build without `--locked`, which is the safe outcome. A test fails when the pins and the lock part.

## No table is indexed by a share

Without AVX2, a proof mapped each secret byte to a field element through two tables of 16, so a neighbour in the cache could learn of it.

| option | against it |
| --- | --- |
| Mask each of the eight images by a bit of the byte | The optimiser may turn such a mask into a branch. Not built |
| **Cut the secret bytes into planes, and let the public images index sums of planes** | A transposition at the end |

We ran both kernels alone under Valgrind's Memcheck, at `opt-level=3`, with the secret lines left uninitialised. It reported 3,456 errors for the tables, and none for the planes. No test of ours repeats that.
On a busy machine one call took 2.7 µs where it had taken 0.6 for 3 lines, and 11.6 µs for 5.3 with 24 lines. Processors with AVX2 do not run it.
