# A repeat uses up quota (finding 242)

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

## The mend: names
The caller names a request, and the name is synced with its sheets. A repeat of the name signs nothing, and gets the first one's fate. Whether a sheet is signed then follows from the names alone, so the record shows nothing of the values.
A backup cannot bring finding 45 back either. A repeat is told that the *first request* was saved, which is true whatever came after it.

- A name holds for one round, and is read from the disk once that round's results are marked as read. So a repeat after the close is told "saved", and no longer "late".
- No value is compared. The slots are, and whether each is withdrawn, since those are public. A name that comes with others is refused, or its tickets would tell of bids that nobody made.
- The name's record comes before its sheets. A crash may keep only some of them, none of which has been sent, and opening the journal then drops them all. We first thought of a name in each sheet, and of signing the missing ones at the repeat. But that cannot be done after the close.
- A posting's name is kept with the posting, and not with its terms. A poster that dies between the two signs new terms. To use the old ones it would have to post under a version of an earlier process's range.

## The mend: a quota for withdrawals
A sheet that only withdraws has a tally of its own: as many bids and postings again, and more sheets. Withdrawn bids no longer count towards overdrawing, since nothing is computed for them.
That needed one change to the language's rules. Two withdrawals of a group's input under one version stood for a bid of zeros, which the budget would not have paid for. Now they stand for nothing.

Rows are cheap, and sheets are not: one that withdraws takes as much memory as any other. The tests that fit Tidewater into the defaults decided how many there are.

| further sheets | default sheets of `market`'s parties, who need 497 | of Tidewater's shippers, who need 278 | |
| --- | --- | --- | --- |
| none, as before | 533 | 333 | |
| as many again | 266 | 166 | worked out |
| as many again, up to 128 | 405 | 205 | the tests failed |
| **as many again, up to 32** | 501 | 301 | |

Withdrawals may also use the sheets that the party has left over, and one sheet withdraws thousands of bids. A party that has used every sheet, and withdraws its bids one at a time, is still refused after 32.

The first price of a withdrawal on disk cut `market`'s default quota to 73,138 bids, of 74,385 that are needed. It charged each row for a fragment of its own in the shuffle, as the price of a bid did.
But a sheet has one fragment at most for each shard. Fragments are now priced with sheets, which more than pays for the withdrawals. We had first taken memory for the limit, wrongly: it allowed 123 million bids, and the disk 94 million.

**Tests.** `names` and `quotas` in `client`, and `withdrawals_and_all_else_each_fill_a_quota_of_their_own` in `intake`. `the_same_bid_again_after_a_crash_leaves_room_for_its_withdrawal` was expected to fail, and passes. The two tests above still guard against the two attempts.
