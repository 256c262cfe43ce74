# 1801: A file of unsold loads that was sent twice across a close ran twice

**Found by** an independent test of the mends, as a lead.

**How it showed.** Reference 3 ran unsold. It was posted for round 3 with `repost=true`, and after the close the same request was saved for round 4, while round 3's auction was open.

**Cause.** `repost` answered both "was not awarded" and "may yet be awarded there".

**Mend.** A reference that is running again after an unsold auction needs `reaward` as well. A rule with no output that tells of an award is exempt.

**Other ways.** To ask `reaward` for every running reference would also stop a program that always sends `repost`. But to post a running reference is what 8ac24a05 documents that flag for.

**Cost.** A program that posts one reference in every round needs `reaward` from its third round. It needed that from its first award anyway.

**Test.** `loads::references::a_file_of_unsold_loads_that_is_sent_twice_across_a_close_runs_once` (cli).
