# 1312: Three examples did not do what their comments said

**Found by** an independent test of the language.

| example | how it showed | cause | mend |
| --- | --- | --- | --- |
| `scorecard` | Once 32 carriers had been rated, even with 0, new marks were dropped | A full table takes no newcomer, and no row ever left | It keeps the 64 carriers that were rated last, and says so. It also capped old marks at 1,000 without saying so, and now stops only at its type's end |
| `rate_index` | Two reports of no loads made it publish the third shipper's rate | Its quorum counted senders | It counts those with loads |
| `hhi_score` | 40 equal firms had 160 for 250 | It rounded each share down to a percent, and its test did the same | Shares are in millionths. The test compares with floating point |

The comments of `shortlist` and `routing_guide` now say what becomes of a higher second quote, and of a blocked carrier in the guide.

**What failed.** A scorecard that keeps the carriers with the most marks needs a secret sort. `explain` put its worst round at 242 s, for 11 s, and the list of those kept would have told of the marks.

**Cost.** The scorecard's state is twice as large.

**Tests.** `a_full_scorecard_forgets_the_carrier_that_was_rated_longest_ago`, `reports_of_no_loads_do_not_publish_a_shippers_rate` and `hhi_score` (language). Each fails on the old example.
