# 1737: Two folders with the same loads could both give up a round

**Found by** an independent test of the mends.

**How it showed.** In 3 of 63 rounds neither posted, and a load expired without running. 8ac24a05 has it too.
After a first mend, `two_devices_bring_a_load_to_one_end` still stalled in 5 runs of 16. Each stalled folder listed a posting or a withdrawal as `contested`, with the advice to send it again, and had no hindrance.

**Cause.** Both folders sign when the same results come, so each reserves versions above the other's. A posting takes two sheets, and either can be contested.

- If its terms were, `is_refusal` took that for a short quota, which ends posting for the round.
- If the posting or a withdrawal was, `save_posts` did not look at the verdict, and `signed_postings` counted the row as done. The other folder had taken the sheet back, so it did nothing either.

**Mend.** After either contest the agent pauses for up to a second, at random, reads the other's sheets again, and signs what is missing or contested. It never posts over a withdrawal that it has read. The first mend covered only the terms, and is still needed.

**Cost.** A contested posting takes a second row of the quota, after all loads that have none. Each try reads the party's sheets.

**Test.** `loads::contests::folders_that_contest_each_other_get_every_load_saved_in_every_round` (cli) failed in 3 runs of 3 before, and passed in 10 of 10. `two_devices_bring_a_load_to_one_end` passed in 40 runs of 40, 8 at once.
