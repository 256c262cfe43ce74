# 1732: Across versions, a cancelled load runs, and an awarded one is called cancelled (open)

**Found by** an independent test of the mends.

**How it showed.** Two folders had a load under two versions. One cancelled it, and the other later had it awarded. The other way round, a folder that came back and accepted the successor called a load `cancelled` that had been awarded there.

**Cause.** `drop_rivalled` minds running and awarded references, and not cancelled ones. Accepting a successor ends a load without that look.

**Mend.** None was tried yet.

**Test.** `a_load_that_is_cancelled_under_one_version_does_not_run_under_another` (cli) is expected to fail.
