# Overlapping standing bids placed nothing under a short quota

**Found by** an independent test of the second mend of [1323](1323-a-standing-bid-won-twice-its-cap.md). No release had it.

**How it showed.** Under a quota of 10 bids, standing bids with caps of 1 and 10 placed none, and were hindered by "its quota of 10 withdrawals".

**Cause.** The bids waited for a sheet with up to twice as many withdrawals, which the operators would not save.

**Mend.** Those withdrawals are gone. [1891](1891-standing-bids-spent-the-quota-for-withdrawals.md) has the options and the cost.

**Test.** `overlapping_standing_bids_fill_a_short_quota` (cli).
