# 1732: Across versions, a cancelled load ran, and an awarded one was called cancelled

**Found by** an independent test of the mends.

**How it showed.** Two folders had a load under two versions. One cancelled it, and the other later had it awarded. The other way round, a folder that came back and accepted the successor called a load `cancelled` that had been awarded there.

**Cause.** A load's life read only its own version's listings.

**Mend.** [The transfer](1731-one-load-under-two-versions.md). The later version's load takes over the earlier one's award or cancellation, and the earlier one's follows it. A posting by hand is asked about a cancellation under any version, where it had gone by its own version's last use.

**Test.** `loads::references::a_load_that_is_cancelled_under_one_version_does_not_run_under_another`, `loads::versions::a_folder_that_accepts_late_does_not_call_an_awarded_load_cancelled` and `a_load_waits_for_its_auction_under_the_old_version` (cli).
