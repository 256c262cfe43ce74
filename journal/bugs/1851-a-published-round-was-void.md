# 1851: A published round that nobody could finish ran again

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** One survivor had missed the last seeds, and the other two had slow disks. A bidder read round 2, and four operators lost their disks. The plan voided that round, which then got another result.

**Cause.** Results come out before their records are stored. With a seed gone, the round could not be computed again, and a plan could only keep a round or void it.

**Mend.** Such a round is [cut](1410-a-refounding-voids-saved-bids.md), with the agreed ones after it. It never runs again. Whoever has read its results keeps them, and the others are told that they are lost.

Nobody can give those results again, or vouch for them: if two survivors could compute the round, two cheaters could read its bids. Only to publish after the record's sync would keep them, and every result would wait for that. We did not build it.

**Still open.** Under a rule with state, or before protocol 13, the round is void. If its results stood while the state went back, a budget could be spent twice.

**Test.** `a_published_round_that_nobody_can_finish_does_not_run_again` (cli).
