# 1895: A load waited for good if the old version took no postings

**Found by** an independent test of the mends. The mend of [1731](1731-one-load-under-two-versions.md) brought it in.

**How it showed.** After `admin limit --postings 0` on an old version that still runs, no load under its successor is posted, cancelled or expired. Retiring the old version ends the wait.

**Cause.** A transfer takes a row of the old version's quota.

**Mend.** A *handover*, in rule D9: one row that transfers all the party's loads. Operators take a single withdrawal beside the quota from protocol 13 on, and the log already had room for one row beyond it. So their rules are unchanged.
Under a quota of 0 nothing else can be listed with it, so it counts as soon as it is saved.

| other way | why not |
| --- | --- |
| No transfer while the quota is 0 | The quota can rise again while the load's posting is on its way |
| Each transfer beside the quota | A bound that no shipper reaches is 100,000 rows for each party and round, which no budget pays for |
| Let the ledger pass over a reference that the other version has listed since the poster last read | That would end transfers, and mend 1862 too. But it needs new state without a bound, and postings that show that they are loads. It was not built |

**Cost.** A handover is for good. A device that stays under the old version then holds all its loads, even those that no other has, and takes no new ones. Under protocol 12 a load still waits.

**Tests.** `a_load_runs_although_the_old_version_takes_no_postings` and `a_load_that_left_without_a_quota_does_not_run_under_the_old_version_when_that_gets_one` (cli), and the model `load_transfer`.
