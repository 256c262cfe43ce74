# A party that had used up its loan got no further room to withdraw (finding 1903)

**Found by** an independent test of later keys and the rolling upgrade.

**How it showed.** A thief amended until the loan was used up, and used the withdrawals that come on top of the quota. After its removal the owner's withdrawal was not taken, and the thief's bid won.
Without a theft, a party that had used up its loan got only those withdrawals on top. Further ones got "the pool has no more to lend it", though all spare sheets were free.

**Cause.** `Intake::admit` asks `Usage` and then `Loans::lend`. Only the first knew of the later keys' room (1430) and of spare sheets (1472).

**Mend.** `Loans::charge` follows both rules. Later keys' withdrawals have a count of their own. A withdrawal that gets a spare sheet borrows none, and a single one takes no row.
After a restart, `count_book` goes through the book in order, and so comes to the same sums.

**Cost.** Four bytes for each borrower and kind of room. Borrowers now share the spare sheets, whose bound is the same.

**Tests.** `a_thief_that_has_used_up_the_loan_keeps_the_owner_from_no_withdrawal` (client). Its thief now leaves a second bid, or the mend of [1472](1472-withdrawals-and-the-quota.md) would pass it too.
`a_party_that_has_used_up_its_loan_gets_its_spare_sheets` and `spare_sheets_take_nothing_from_a_loan` (intake) have no theft, and lose every disk on the way.
