# 1303: Withdrawals past the 32nd were charged as bids

**Found by** an independent test of the core.

**How it showed.** A carrier that may borrow had 40 saved offers under `fleet`, and withdrew them one by one. Eight withdrawals stayed pending, and the carrier won those loads.

**Cause.** `Loans::is_free` judged a sheet as a whole. Once the 32 sheets that come on top of the quota were gone, the sheet was not free, so its rows counted as new bids or postings, which the pool had to lend.

**Mend.** Each kind of room is judged alone (`Balance::may_withdraw`). The sheet comes out of the quota, and its rows stay free. That is what a party without the pool always had. It costs nothing: the budget already pays for a withdrawal of each row.

**Test.** `withdrawals_one_by_one_borrow_no_bids_or_postings` (intake), which covers postings and an empty pool too. It failed before the mend. The original case on real processes now saves all 40.
