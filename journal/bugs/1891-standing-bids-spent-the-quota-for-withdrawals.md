# Standing bids spent the quota for withdrawals

**Found by** an independent test of the second mend of [1323](1323-a-standing-bid-won-twice-its-cap.md). No release had it.

**How it showed.** One folder with a quota of 20 bids had two overlapping standing bids, with caps of 1 and 10. It placed ten bids. The request that withdrew them stayed `pending`, and the carrier won all ten loads.

**Cause.** To outrank another folder's hidden bids, the agent first saved about two withdrawals for each bid that left the common order. They came out of the quota that lets a party take everything back.

**Mend.** That mend is undone, so standing bids withdraw only bids. The bug that comes back needs two folders with different standing bids, and a sheet that stays hidden until the close. This one needed one folder and no fault.

| option | against it |
| --- | --- |
| Keep room for one more withdrawal for each bid | A party learns a quota that is not strict only from an objection, when the room is already spent. It would also place only a third of its quota |
| A sheet for each withdrawal, since single rows are free | It spends the sheets instead |
| Three times the quota for withdrawals | The shards' disk must be priced anew, and a cap above the quota still spends it all |
| **Undo it** | See below |

The others were weighed on paper only.

**Cost.** The part of 1323 about different standing bids is open again.

**Test.** `overlapping_standing_bids_leave_the_quota_for_withdrawals` (cli).
