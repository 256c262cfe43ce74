# 1985: A party with bids in two inputs cannot withdraw them all at a full quota (open)

**Found by** an independent test of the mend of [1472](1472-withdrawals-and-the-quota.md).

**How it shows.** Under `freight_confirmed`, a carrier states its `fleet`, and withdraws offers one by one until it has no sheet. One request for the 216 that are left stays pending, and it is offered loads.

**Cause.** `Highest::is_swept_by` counts the standing rows of all inputs, and a request carries only one input.

No mend has been tried, and no test shows it.
