# A standing bid won twice its cap

**Found by** an independent test of the agent.

**How it showed.** A folder and its restored backup ran side by side with the same twelve standing bids, each with a cap of 2. They won 3 or 4 loads each. One agent did the same if its sheet had reached only two operators when it came back on a backup.

**Cause.** The cap rested on reading the party's sheets before signing. No reading shows a sheet that is on its way or with a minority. Each folder then shuffled the auctions by itself, so their bids lay in different slots and all counted.

**Mend.** Every folder takes a round's auctions in one order, the hash of party, round and number. Two folders then bid in the same slots, where the higher version replaces the lower, whatever either has seen.
A listing can grow while the round is open, and a new auction must not get ahead of one in which a hidden sheet has bid. So only those are mixed that were listed with the round's postings, a number on which all honest operators agree. Later ones follow in order.
A lower cap picks a prefix of what a higher one picks.

Folders may also hold different standing bids, or follow different auctions. One that sees another folder's bids therefore withdraws those of its own that are beyond a cap. It knows its own by a tag in their sheets' salt.

| option | against it |
| --- | --- |
| Only look again after signing, and withdraw the excess | A sheet may stay hidden until the close |
| Withdraw from every match that is not chosen | Thousands of rows a round, against the quota for withdrawals |
| Save a withdrawal in each chosen slot first, as a notice that every later reader sees | It would close the case below too, but doubles the sheets and uses up the quota that lets a party take its bids back |
| The listing's order | All carriers on a lane meet in its first loads |
| **A common order, mixed only up to the postings** | See below |

These were weighed on paper, and only the last was built.

**Left open by that.** If two folders differ in their overlapping standing bids or in what they follow, and neither sees the other's sheet before the close, their bids can still add up.
`folders_with_other_standing_bids_keep_a_cap_though_neither_ever_sees_the_others_sheet` and `folders_that_follow_other_auctions_keep_a_cap_beside_hidden_sheets` (agent) showed it. They pass since plans replace hidden sheets: see [2300](../2300-a-sheet-can-replace-a-series.md).

**Cost.** Under a rule without postings, all parties' standing bids start from the listing's first match. A rival can work out a party's order, though where it bids was public already. A bid by hand from another device can push out a standing bid.

**Test.** `folders_that_see_none_of_each_others_sheets_win_a_cap_once` (agent) and `two_folders_with_the_same_standing_bids_win_each_cap_once` (cli).

## A second mend, which was undone

No way of choosing can close the open case: one folder may be kept off just the auctions that the other takes. So one of them must save something before it bids.

A standing bid was allotted the first auctions within its limits, as many as it may win. A folder that bid elsewhere first saved a sheet of withdrawals:
in its new slots, as a record for later readers, and in as many allotted or recorded ones as the cap needed, which outranked any hidden bid there.
That kept the cap in 3,000 orders of turns, unless the folders followed different auctions. The code is in commit 11713455.

| option | against it |
| --- | --- |
| Never bid beyond the allotment | A standing bid beside a full one would skip most rounds |
| Draw the rows from the operators, as under a strict quota | A draw does not say where, so two devices that draw at once would both lose the round |
| Save withdrawals, but only on leaving the allotment (built) | It spent the quota for withdrawals, even of a party with one folder: [1891](1891-standing-bids-spent-the-quota-for-withdrawals.md), [1892](1892-overlapping-standing-bids-placed-nothing.md) |
