# A folder's first `results` skipped the open round (finding 267)

**How it showed.** An independent tester had a carrier bid in rounds 0 and 1, lose its folder, and amend its bid of round 1. `results` then began at round 1, and never printed round 0, which the carrier won. It was a hole in the mend of finding 245.

**Cause.** The search for earlier results stopped at the open window, and then jumped to the folder's first bid.

**Mend.** It goes on up to that bid, and waits for the windows that are still open.

**Test.** `a_folder_that_has_bid_only_in_the_next_round_does_not_skip_the_open_one` in `cli` fails without the mend.

**Cost.** None that is known: those windows are published before the one that it waited for anyway.
