# A party that has used up its loan gets no further room to withdraw (finding 1903, open)

**Found by** an independent test of later keys and the rolling upgrade.

**How it shows.** A thief amends until the loan is used up, and uses the withdrawals that come on top of the quota. After its removal the owner's withdrawal is not taken, and the thief's bid wins.
Without a theft, a party that has used up its loan gets only those withdrawals on top. Further ones get "the pool has no more to lend it", though all spare sheets are free. With `--borrow no`, the same quota withdraws everything.

**Cause.** `Intake::admit` asks `Usage` and then `Loans::lend`. Only the first knows of the later keys' room (1430) and of spare sheets (1472). `Balance::may_withdraw` still goes by the party and its quota alone.

**Why it is open.** There was no time for an attempt. `Balance` needs a count of its own for the later keys' withdrawals, and a withdrawal that takes a spare sheet should borrow no sheet. `count_book` must come to the same sums after a restart.

**Test.** `a_thief_that_has_used_up_the_loan_keeps_the_owner_from_no_withdrawal` (client) is expected to fail. The case without a theft has no test.
