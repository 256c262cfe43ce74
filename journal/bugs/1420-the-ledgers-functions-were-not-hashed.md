# The circuits' hash left out the ledger's functions, rustc and the libraries (finding 1420)

A build no longer has to follow `Cargo.lock`: [the libraries are pinned](../2362-silence-pins-and-tables.md#builds-cannot-differ).

**How it showed.** [An independent check of upgrades](../1151-an-independent-check-of-upgrades.md) found it by reading. A build that differed in `overdrawn`, `stock_cursor`, `pad_owners` or the like had the stock hash, and could put one mask on two values.
So had a build with another Rust or other libraries, unless a sample rule showed the difference.

**Cause.** Those functions counted as the protocol, which only a developer's care guards. Rust and the libraries were left out so that their updates need no pause.

**Mend.** `deployment/build/sources.rs` lists the functions by name, with the functions and constants that they call, and the build hashes their tokens. A name that has gone fails the build.
The build also hashes `rustc --version`, and from `Cargo.lock` the version and checksum of every library that a hashed crate or `primitives` uses, directly or not. Those are 259 of 530 packages.
While all these are just those of 8ac24a05 they add nothing, so this release has that one's hash, and its clusters upgrade with no pause.

**An argument that failed.** We first held that an operator whose compiler computes otherwise does not follow the protocol. [A further reading](../1273-a-third-review-of-changed-tests.md) refuted that:
correct compilers may differ where Rust leaves behaviour open, and honest operators may update theirs.

**What else we looked at.** Hashing the whole ledger would give new circuits to every mend of governance. Five operators could compare a digest of their tables before the first share leaves, but that costs every round an exchange, and an operator that restarts on another build would vote twice. These were argued, and not built.

**Cost.** A release that edits one of these functions has new circuits, and pauses results in mid-upgrade unless it marks the edit.
One that updates Rust or one of those libraries always pauses them, until five operators have it and `admin circuits` has been run.

**What it trusts.** The list of functions is kept by hand. A build must follow `Cargo.lock`, as every documented command does. A build of 8ac24a05 itself has the stock hash with any Rust.

**Test.** `an_edit_to_how_the_clearing_reads_the_ledger_changes_the_hash`, `another_rust_changes_the_hash`, `so_does_another_version_of_a_library_if_the_hashed_code_can_reach_it` and `this_release_runs_the_circuits_of_the_last` (deployment).
