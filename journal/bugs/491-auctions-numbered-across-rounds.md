# Auctions were numbered across rounds (finding 191)

**How it showed.** An independent tester of the operator's tools gave `admin list` a file with a column `round` and no column `auction`. It was refused, since the second round's auctions did not begin at 0.

**Cause.** A row without a number took its place in the whole file.

**Mend.** It takes its place among the rows of its round.

**Test.** `auctions_without_numbers_count_from_0_in_each_round` in `cli`.

**Cost.** None.
