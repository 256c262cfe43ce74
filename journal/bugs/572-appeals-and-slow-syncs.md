# Appeals moved a close when syncs took 0.6 s (finding 272)

**How it showed.** An independent tester slowed three workers' syncs, with all seven operators up and honest, and had twelve carriers bid in the rush. From 0.6 s a sync the close moved. Before the mend of finding 187 it did not move at 1.5 s. No bid was lost.

**Cause.** An answer to an appeal waited for up to four syncs. The task that sent answers took no new ones while it waited, and each wait was for the sync under way and the next. A4 allows 2 s in all.

**Mend.** An answer joins the next sync's batch, as an answer to `Reserve` does. It waits for two syncs at most.

**Test.** `an_appeal_waits_for_two_syncs_at_most` in `client` has syncs of 0.8 s, and fails without the mend. The simulator's disks can now be slowed for it.

**Syncs of 1 to 2 s** still moved a close after that, since two of them outlast A4. A longer allowance for every appeal would let two cheaters, beside one operator that is away, withhold a range for as much longer.
So an appeal gets 2 s more only while all seven are able and hear us. Five of those are honest, and will answer whatever the cheaters do. The allowance ends 2 s before the close, so that the bidder can still send its sheet.
`appeals_move_no_close_if_a_sync_takes_less_than_an_outage` has syncs of 1.5 s, and was expected to fail until then.

**Cost.** With all seven able, a bidder may wait 4 s for a range where it was 2 s, and no close moves.

**What it does not cover.** While one operator is away, two slow disks look like two cheaters, and an appeal that waits 2 s moves the close. So does one that has waited so long in the last 2 s.
