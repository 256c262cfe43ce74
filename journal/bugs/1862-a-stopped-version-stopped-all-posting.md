# 1862: While one version of a rule was stopped, nobody could post under another

**Found by** an independent check of recorded runs.

**How it showed.** Three workers of one version were down. Under the other, every posting and every new load got 503 after 20 s, even if the stopped one was a successor that the shipper had never accepted. That came with the mend of 1321.

**Cause.** Each request read the party's open sheets under every version, which takes five workers of each.

**Mend.** A version that does not answer within 3 s is read as in an outage: by its listings and results, and this folder's sheets. That decides only whether a posting by hand is asked about one that another folder has there, and that is not yet listed. Loads rest on [their transfers](1731-one-load-under-two-versions.md).

**What is left.** A new load is taken, but not posted, while an *earlier* version is stopped and has not ended. Another folder's posting of it may be saved there, and nobody who answers can tell. Loads that are transferred already go on.

**Test.** `paused::a_successor_that_stands_still_stops_no_posting_under_the_old_version` (cli). `an_old_version_that_stands_still_stops_no_load_under_its_successor` is expected to fail.

**Since mended.** A rule's version now belongs to a round ([2280](../2280-a-version-belongs-to-a-round.md)), so no other version can be stopped.
