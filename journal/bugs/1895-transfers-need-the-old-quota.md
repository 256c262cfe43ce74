# 1895: A load waits for good if the old version takes no postings (open)

**Found by** an independent test of the mends. The mend of [1731](1731-one-load-under-two-versions.md) brought it in, and stays because that bug was worse.

**How it shows.** After `admin limit --postings 0` on an old version that still runs, no load under its successor is posted, cancelled or expired. Retiring the old version ends the wait.

**Cause.** A transfer takes a row of the old version's quota.

**Mend.** None was tried. The operators would have to take transfers beside the quota.

**Test.** `a_load_runs_although_the_old_version_takes_no_postings` (cli) is expected to fail.
