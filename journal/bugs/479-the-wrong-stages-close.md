# `auctions` told the last stage's close (finding 179)

**How it showed.** An independent tester of the clients ran `best_and_final` with windows of 10 s. In the first stage `bidder auctions` said that 19 s were left. An opening bid 14 s later was turned away.

**Cause.** The command used the round's last window to tell which round is open, and then printed that window's close.

**Mend.** It prints the close of the stage that ends next. For a rule with several stages it also names that stage.

**Test.** `auctions_tells_the_close_of_the_stage_that_is_open`, in `crates/cli/tests/cluster/seen.rs`, fails without the mend.

**Cost.** None.
