# Some outages move no close (finding 1469, partly open)

**How it showed.** A review of the documents and the journal listed it. No close moves for an outage that begins in the last second, that only bidders see, or that just three operators report while one's clock is over 5 s slow. Timely bids can then be refused.

**Cause.** In the last case, a move needs three reports whose proposed closes agree, and the slow clock's never does.

**Mend.** A witness whose clock is over 5 s behind four peers' proposes by the fourth latest of theirs, and sends that clock with its report. Two of four are honest, so a proposal ahead of the truth still takes two wrong honest clocks.
It closes by its own clock as before. The change was not modelled.

**Test.** `three_witnesses_move_the_close_although_one_has_a_slow_clock`, in `intake`, failed before.
Two tests had used that very clock to show that witnesses who never agree do not wait for ever. They now use clocks that are 4 s ahead and 4 s behind, and assert what they did.

**Still open.** Such clocks move no close. Nor do the other two cases. In `intake`, `a_bid_outlasts_an_outage_that_begins_in_the_last_second` and `a_bid_outlasts_an_outage_that_only_bidders_see` are expected to fail.
The sheet is not saved if the operators are cut apart 0.5 s before the close, or if only the bidder is cut off. It is saved if they are cut apart 5 s before.

**The last second is mended** in [3021](../3021-a-close-moves-by-what-was-lost.md): an outage that begins 250 ms before the close is seen. The other two cases stay.
