# An auction that was given twice was counted twice (finding 248)

**How it showed.** A file with the auctions 0, 1 and 0 again was read as three auctions, which is the number that `admin list` prints. It was a lead from a reading of the code, which a developer showed.

**Cause.** Nothing looked for a repeated number.

**Mend.** The file is refused before anything is listed, and both lines are named, as an agent does for bids.

**Test.** `an_auction_that_is_given_twice_is_refused_by_its_line` in `cli` fails without the mend.

**Cost.** A file with a repeated row must be mended. Giving the same file again is safe as before.
