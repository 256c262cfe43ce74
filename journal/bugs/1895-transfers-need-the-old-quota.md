# 1895: A load waits for good if the old version takes no postings

**Found by** an independent test of the mends. The mend of [1731](1731-one-load-under-two-versions.md) brought it in, and stays because that bug was worse.

**How it shows.** After `admin limit --postings 0` on an old version that still runs, no load under its successor is posted, cancelled or expired. Retiring the old version ends the wait.

**Cause.** A transfer takes a row of the old version's quota.

**An attempt, undone.** Commit 87205483 added a *handover*: the transfer of one reserved reference, beside the quota, which stood for all the party's loads.
An independent test found three bugs in it. None needs a fault, and each is worse than a wait.

| finding | how it showed | cause |
| --- | --- | --- |
| 1974 | A load was awarded under both versions, after the old quota had risen again | The reserved reference means nothing to the operators or to an agent of 8ac24a05, which went on posting |
| 1976 | A load that was handed over was called `expired`, and then awarded | A load that is only followed leaves no trace when it expires. That assumes that another folder has it, which a handover does not imply |
| 1977 | A posting by hand passed a handover unasked and was awarded, and the load was called `expired` | Postings by hand look up only their own references |

| other way | why not |
| --- | --- |
| No transfer while the quota is 0 | The quota can rise again while the load's posting is on its way |
| Each transfer beside the quota | A bound that no shipper reaches is 100,000 rows for each party and round, which no budget pays for |
| Let the ledger pass over a reference that the other version has listed since the poster last read | That would end transfers, and mend 1862 too. But it needs new state without a bound, and postings that show that they are loads. It was not built |

**Test.** `a_load_runs_although_the_old_version_takes_no_postings` (cli) is expected to fail.

**Since mended.** A rule's version now belongs to a round ([2280](../2280-a-version-belongs-to-a-round.md)), so nothing is transferred.
