# New files of bids were refused as old ones

**Found by** an independent test of the mend of [1404](1404-an-old-file-of-bids.md). No release had it.

**How it showed.** A file that withdrew a mistyped bid in auction 3 got 409, because one had withdrawn an auction 3 in an earlier round. The bid won.
A new file of 20 rows got 409 because one row equalled an earlier file of one row. So did a file whose rows had only had a dry run.

**Cause.** The check took each of these as evidence of a copy. But a withdrawal has no price, so equal numbers always match. One equal row can be chance, however short the other file is. And a dry run sends nothing.

**Mend.** Only bids are sampled, and a dry run notes nothing. A single equal bid counts only if neither file has more than two.

**Cost.** 1404 is open again for an old file of withdrawals, for one old bid in or from a longer file, and for a file that has only had a dry run, as the page's reading back is. The page still warns of a file that is older than the round.

**Test.** `a_new_file_withdraws_the_same_numbers_as_an_old_one`, `a_new_file_may_share_one_row_with_a_short_old_one` and `a_new_file_may_repeat_a_dry_run` (cli).
