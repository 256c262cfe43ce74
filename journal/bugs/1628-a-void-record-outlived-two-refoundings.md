# An operator that had missed two refoundings kept a void result

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** A published window was voided and run again. After a second refounding, an operator that had been away since before the first joined, and became ready with the void record, voucher and head.

**Cause.** `finish` asked whether the new cluster keeps a round, and not whether the folder's own cluster was the last to run it.

**Mend.** Each folder's rounds end at the first that its own cluster's successor, or any later one, has voided (`disaster::kept_rounds`). That holds for records, vouchers, books, heads and the cold store's horizon.
It holds for reports too, since one worker's folder may have been left out of an earlier refounding. There is no cost.

**Test.** `an_operator_that_has_missed_two_refoundings_keeps_nothing_that_the_first_has_voided`.
