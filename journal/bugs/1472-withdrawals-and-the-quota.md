# 1472: A quota could keep a party from taking something back

**Found by** an earlier test of confirming, and while mending [1303](1303-withdrawals-were-charged-as-bids.md).

| how it showed | cause | mend |
| --- | --- | --- |
| Bids that were withdrawn one by one used up the sheets: the quota's, and 32 more at most | A sheet is priced at 12 KiB of memory, and a bid at a few dozen bytes | Spare sheets, under rule Q9 |
| Repeated withdrawals of one slot used up the rows for the others | An operator does not know which slots stand | A sheet with one withdrawal takes no row |
| With a full quota, a drop was refused and the confirmation stood | A drop is a sealed `false`, which nobody may tell from a confirmation | The agent, the phone and `bidder` then withdraw the confirmation, which drops too (`confirming::dropping`) |
| After very many single withdrawals, or other parties' floods, a party had no sheet left for any | Spare sheets are bounded | Rule Q10: a *sweep*, which withdraws all that stands in one input ([1985](1985-no-sweep-beside-a-second-input.md)) or 256 rows of it, is taken beyond the quota |

A request with bids and withdrawals still counts in full against the ordinary quota. Its withdrawals can always be sent by themselves. To split it unasked would save half of a request that is refused.

**Cost.** Spare sheets are not in the price. If all parties fill their quotas too, a shard has a quarter more sheets than its capacity. With two cheaters that is 7.5% of the memory that sheets are priced at, and 1/64 of the disk.
Sweeps are not in it either: for a party that has used all its sheets, one for each input, one for its postings and one for each 256 rows. They may have one more quota of rows. A worker reads that party's sheets once, and keeps the highest version in each of its slots.
The last 16 of a party's 16,384 sheets are for sweeps alone.
A drop at a full quota is public before the close. A drop waits up to 5 s for the operators' objection, whatever `wait_ms` says.

**Left open by that.** Spare sheets are shared, and one party gets an eighth of the capacity's sheets at most, within 16,384. Beyond that, or once other parties have flooded the shard with withdrawals, it has only its own. It can then take its bids back only together, and cannot keep some. Past 16 sweeps beyond 16,368 sheets it cannot even do that.
A sheet of its own for each bid would cut the capacity in bids about a hundredfold, and a revocation can name only 16,384 sheets.
`each_saved_bid_can_be_withdrawn_alone_after_a_flood_of_withdrawals` (intake) failed. Merged withdrawals have since taken the place of sweeps: see [2300](../2300-a-sheet-can-replace-a-series.md).

| idea | why not |
| --- | --- |
| A sheet that repeats and replaces the party's earlier withdrawals | Books only grow, and each earlier sheet has receipts that promise it a place in the agreed set |
| Sweeps that no quota bounds | We built that first. Their idle rows could make a book longer than peers follow, and so stall the window |
| The client keeps its last sheet for a sweep | It does not know which is the last, since that depends on other parties and other folders |
| The client marks a sweep, and workers take one such sheet | A thief could spend it, and clients of 8ac24a05 would have none. Slots and versions are public, so a worker can judge by itself |

**Test.** `series` (client), `tests::withdrawals`, `each_saved_bid_can_be_withdrawn_in_a_sheet_of_its_own` and `spare_sheets_are_bounded_and_take_nothing_from_a_quota` (intake). `bids_are_withdrawn_one_by_one_beyond_the_quota_of_sheets`,
`a_full_quota_of_bids_refuses_no_drop` and `nor_does_a_full_quota_of_sheets` (cli).
