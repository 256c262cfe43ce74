# A newcomer's first steps failed (findings 312 and 313)

**312.** `cargo install --git` ignores `Cargo.lock` unless it is given `--locked`. We pinned the ten crates of Commonware that we name, but those ask only for "this release or later" of the other ten, and a later
`commonware-codec-macros` does not build with them. No page said how to install at all.

The other ten are now pinned under `cfg(any())`, which Cargo resolves and never builds. Naming them as plain dependencies would have worked too, but says that we use them. A test fails if the lock has a crate
of Commonware that no manifest pins. Any other library can still break an unlocked build without a change of ours, so `make installs` tries it and is no part of CI, which must be deterministic.

A package for `cargo publish` was not tried: the hash of the circuits is made from the whole workspace's source, and the demo includes the examples. `make package` builds an archive of executables.

**313.** Since finding 35 no node makes its own folder, and what `configure` printed left that step out. It now prints the `folder` commands first, on lines of the same form. One line with `&&` for each node
would fail at every restart, because the folder exists by then. `benchmarks/large.py` had the same gap. The test runs just what is printed.
