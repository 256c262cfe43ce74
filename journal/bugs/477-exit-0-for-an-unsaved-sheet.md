# `upload | head -1` exited with 0 though a sheet was not saved (finding 177)

**How it showed.** An independent tester of the clients uploaded more bids than the quota allowed, and read only the first line of the output. The exit code was 0, and standard error was empty.

**Cause.** A reader that has gone away is no error, so a command ended with 0 at the first line that it could not write. This one had yet to look at its sheets' fates.

**Mend.** A command whose exit code depends on what comes after a line goes on without a reader. Those are `bid`, `withdraw` and `upload`, and also `check --json`, `status` and `evidence`, which had the same mistake.

**Tests.** Both in `crates/cli/tests/cluster/unread.rs` fail without the mend. `status` and `evidence` have no test of their own for it.

**Cost.** Such a command waits for all its sheets even if nobody reads on.
