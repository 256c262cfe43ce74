# An old file of bids goes to today's loads (open)

**Found by** an independent trial of files and the board.

**How it showed.** A file with only the columns `auction` and the offer's fields is sent in a later round. It bids on whichever loads have those numbers then.

**Cause.** Each round numbers its auctions afresh, and such a file says nothing of the round or the loads that it means.

**Mend.** None. A column `round`, or one for a parameter, is checked, and the page warns of a file that is older than the round.

Two mends were weighed, and neither was built. To demand such a column would refuse every file that follows today's manual. To doubt rows that repeat an earlier round's would catch only a file that this folder has sent before, and would refuse a program that bids the same in every round.

**Test.** `a_file_of_bids_that_names_neither_round_nor_load_is_not_taken_in_a_later_round` (cli) is expected to fail.
