# 1985: A party with bids in two inputs could not withdraw them all at a full quota

**Found by** an independent test of the mend of [1472](1472-withdrawals-and-the-quota.md).

**How it shows.** Under `freight_confirmed`, a carrier states its `fleet`, and withdraws offers one by one until it has no sheet. One request for the 216 that are left stays pending, and it is offered loads.

**Cause.** `Highest::is_swept_by` counted the standing rows of all inputs, and a request carries only one input.

**Mend.** It counts them by input. A sheet that empties any one input is a sweep.

**Cost.** A party without sheets can send one sweep for each input, where it had one for all.

**Test.** `each_input_is_swept_by_itself` (intake).
