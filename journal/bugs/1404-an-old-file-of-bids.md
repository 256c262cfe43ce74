# An old file of bids goes to today's loads

**Mended:** [a file now names its round or its loads](../2361-input-that-reads-two-ways.md). What follows is the first, partial mend, which is gone.

**Found by** an independent trial of files and the board.

**How it showed.** A file with only the columns `auction` and the offer's fields is sent in a later round. It bids on whichever loads have those numbers then.

**Cause.** Each round numbers its auctions afresh, and such a file says nothing of the round or the loads that it means.

**Mend.** A folder keeps a sample of each of its last 200 files, with what their numbers stood for (`bid_files.rs`). Files that came too late count too.
The agent, the phone and `bidder upload` refuse a file that names neither round nor load if most rows of it, or of the earlier file, were for other auctions before.

| option | against it |
| --- | --- |
| Demand a column `round` | It refuses every program that follows the manual and writes a new file for each round, as two of our own fault tests do |
| Doubt each row that repeats an earlier one | In a file of thousands, some do by chance |
| **Doubt a file that mostly repeats one** | See below |

**Still open.** A file that this folder has never had, or whose prices were mostly changed, cannot be told from a new one. Nor can withdrawals, or a single old bid in a longer file ([1894](1894-new-files-were-refused-as-old.md)). The page warns of a file that is older than the round.
`an_old_file_is_known_on_another_folder` (cli) is expected to fail.

**Cost.** One small synced write for each new file. A program that sends the same prices under the same numbers in every round needs the column `round`.

**Test.** `a_file_of_bids_that_names_neither_round_nor_load_is_not_taken_in_a_later_round`, `an_edited_old_file_is_refused_and_a_new_one_is_not` and `a_file_that_came_too_late_does_not_slide_into_the_next_round` (cli).
