# A repeat uses up quota (finding 242)

This bug is open.

**How it showed.** An independent tester's carrier had a quota of 100 bids, and uploaded 50. Its agent was killed before the answer was read, so it sent the same again, as the guide said.
Its next withdrawal was refused for the quota, and that bid won. It was told of the refusal.

**Cause.** Each order gets a new version and a new sheet, and a quota counts every version, since operators must store them all. They cannot see that two bids are the same.

**What was tried.** A developer let an order share the sheet of the highest version in its slot, if it says the same. That mends the case above, and brings back [finding 45](345-versions-are-reserved.md), which is worse.
A folder may be a backup, and a cheater may hide a sheet that was signed after it. The repeat is then called saved, while the hidden bid stands.
`if_it_repeats_the_last_bid_that_the_backup_has`, in `client`, failed with that change, so it was undone. Only a new version outranks a sheet that nobody shows.

**The second attempt** shared a sheet only if the same process had signed it, and five operators had just said that no other process had reserved since (V5).
That keeps the order: the client's tests in `versions.rs` and `taken_back.rs` passed, the one above too. But it leaks. Versions are public, so the record then shows in which slots a party's secret value has stayed the same.
A party that prices its whole book anew would show which bids are at its limit, against P7. `the_operators_cannot_tell_a_repeat_from_an_amendment` failed: an unchanged bid had two versions, and a changed one three. It was undone too.

**Why no such mend can work.** P7 wants a repeat to look like an amendment, P2 has the operators keep every amendment that is saved, and their room is finite. So a repeat must cost what an amendment costs.
That also rules out sharing after a kill, where the disk's witness shows the folder to be current, and sharing only whole requests, since a request may have one bid. Neither was built.

**What is left.** Both of these are new features, and neither was tried.
- The caller could name each request, and the sheet's record on its disk could keep that name. A repeat of the name would get the first one's fate, and no value would be compared.
- Withdrawals are public, so they could have a quota of their own, of bids and of sheets. Every capacity would have to pay for it, and a later amendment would still be refused.

The guide no longer calls a repeat "always safe". It says what a repeat costs, and that the list of bids shows what need not be sent again. That is advice, and no mend.

**Tests.** `the_same_bid_again_after_a_crash_leaves_room_for_its_withdrawal`, in `client`, is expected to fail. The two tests above pass, and guard against the two attempts.
