# Workers that are cut off from their control nodes keep a newcomer out (finding 1456, open)

**How it showed.** A review of the documents and the journal listed it. While five operators' workers are cut off from their control nodes, a newly admitted party cannot bid, and no close moves.

**Cause.** Those workers go on with an old ledger, which lacks the admission.

**Mend.** None has been tried yet.

**Test.** `a_party_that_is_admitted_while_workers_are_cut_off_can_bid`, in `client`, is expected to fail.
An earlier party's bid is saved, and the newcomer's is not in two minutes. That no close moves has no test.
