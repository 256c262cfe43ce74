# 1923: After a refounding, a cold store's error was told to bidders as a loss

**Found by** an independent test of the mends, as a lead.

**How it showed.** The only cold stores with a kept record gave errors. The other workers searched in vain, and five of them told a bidder that its round was lost. A worker with no note of its horizon said so even of its own store's records.

**Cause.** Rule G10 went by silence. A worker answered a probe only once its store had given the record, and gave a record up before its own store had answered at all.

**Mend.** A worker gives up nothing until its store has told it the horizon. Under protocol 13 it answers a probe at once if its store may have the record, and while any peer says so, no party is told of a loss.
The worker still stops waiting for that record, so no claim keeps it from getting ready.

**Cost.** One operator's claim cannot be checked, so a cheater can keep readers waiting for a record that is really lost. To limit that, the ledger notes the rounds that the plan has called lost, and no claim counts for those.
That leaves a record that the cheater has falsely reported, or one that went after the reports. Workers log the claimant.

**Tests.** `no_party_is_told_of_a_loss_while_the_only_store_with_a_record_gives_errors` and `nor_by_workers_that_have_no_note_of_what_their_failing_stores_hold` (cli).
