# 1472: A quota can still keep a party from taking something back (open)

**Found by** an earlier test of confirming, and while mending [1303](1303-withdrawals-were-charged-as-bids.md).

A party that has a sheet left can withdraw all its bids, postings and confirmations in one request. Three cases remain, and in each the party is told which limit it has met.

| how it shows | cause | what was weighed |
| --- | --- | --- |
| Bids that are withdrawn one by one use up the sheets: the quota's, and 32 more at most | A sheet is priced at 12 KiB of memory, and a bid at a few dozen bytes | A sheet for each bid would cut the capacity in bids about a hundredfold, and a revocation can name only 16,384 sheets. The client could keep the last sheet for a withdrawal of everything, but would then refuse one that passes today |
| A request with bids and withdrawals counts in full against the ordinary quota | An operator does not know which slots stand | If its withdrawals had the other quota, a file with blank rows that is sent twice would use that up, and no true withdrawal could follow |
| With a full quota, a drop is refused and the confirmation stands | A drop is a sealed `false`, which nobody may tell from a confirmation | Withdrawing the confirmation works, but is public before the close. So the agent does not do it unasked |

**Left to try.** Keep a few sheets for withdrawals of everything, in the operators' count.

**Test.** `each_saved_bid_can_be_withdrawn_in_a_sheet_of_its_own` (intake) is expected to fail.
