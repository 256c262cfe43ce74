# The circuits' hash left out the ledger's functions; rustc and the libraries stay out (finding 1420)

**How it showed.** [An independent check of upgrades](../1151-an-independent-check-of-upgrades.md) found it by reading. A build that differed in `overdrawn`, `stock_cursor`, `pad_owners` or the like had the stock hash, and could put one mask on two values.

**Cause.** Those functions counted as the protocol, which only a developer's care guards.

**Mend.** `deployment/build/sources.rs` lists them by name, with the functions and constants that they call, and the build hashes their tokens. A name that has gone fails the build. While they are token for token those of 8ac24a05 they add nothing, so this release has that one's hash, and its clusters upgrade with no pause.

**This part stays open:** the list is kept by hand, and rustc and the libraries are covered only by the sample rules' transcripts. A test of that needs two compilers that differ on a path outside the samples, and we know of none.

**What else we looked at.** Hashing the whole ledger would give new circuits to every mend of governance. Hashing rustc's version would stop operators whose builds differ only in a security update. Five operators could instead compare a digest of their tables before the first share leaves, but that costs every round an exchange, and an operator that restarts on another build would vote twice. These were argued, and not built.

**Cost.** A release that edits one of these functions has new circuits, and pauses results in mid-upgrade unless it marks the edit.

**What is left lies outside the brief's model.** The hashed code is the same, so two builds put different values under a mask only if a compiler or a library computes otherwise for an honest operator. That operator does not follow the protocol. No cheater can choose another's build.

**Test.** `an_edit_to_how_the_clearing_reads_the_ledger_changes_the_hash` and `this_release_runs_the_circuits_of_the_last` (deployment).
