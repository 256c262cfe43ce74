# Appeals moved a close when syncs took 0.6 s (finding 272)

**How it showed.** An independent tester slowed three workers' syncs, with all seven operators up and honest, and had twelve carriers bid in the rush. From 0.6 s a sync the close moved. Before the mend of finding 187 it did not move at 1.5 s. No bid was lost.

**Cause.** An answer to an appeal waited for up to four syncs. The task that sent answers took no new ones while it waited, and each wait was for the sync under way and the next. A4 allows 2 s in all.

**Mend, in part.** An answer joins the next sync's batch, as an answer to `Reserve` does. It waits for two syncs at most.

**Test.** `an_appeal_waits_for_two_syncs_at_most` in `client` has syncs of 0.8 s, and fails without the mend. The simulator's disks can now be slowed for it.

**Cost.** None that is known.

**Still open.** Syncs of 1 to 2 s can move a close. A longer allowance under A4 would let cheaters withhold a range for as much longer, and was not tried.
`appeals_move_no_close_if_a_sync_takes_less_than_an_outage` has syncs of 1.5 s, and is expected to fail.
