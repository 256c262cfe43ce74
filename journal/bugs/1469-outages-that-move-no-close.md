# Some outages move no close (finding 1469, open)

**How it showed.** A review of the documents and the journal listed it. No close moves for an outage that begins in the last second, that only bidders see, or that just three operators report while one's clock is over 5 s slow. Timely bids can then be refused.

**Cause.** In the last case, a move needs three reports whose proposed closes agree, and the slow clock's never does.

**Mend.** None has been tried yet.

**Test.** `three_witnesses_move_the_close_although_one_has_a_slow_clock`, in `intake`, is expected to fail.
A mend must also change `three_witnesses_whose_proposals_never_agree_do_not_wait_for_ever`, which asserts that this close stays. The other two cases have no such test.
