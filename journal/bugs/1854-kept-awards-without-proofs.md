# 1854: Awards of a kept round could not be proved (partly open)

**Found by** an independent test of the operator's tools, on real processes.

| how it showed | cause | now |
| --- | --- | --- |
| Spares were killed while they wrote a voucher, which the former workers had whole | `finish` went by the journal's name | Of several copies of a voucher or a record, it takes one that is whole |
| A survivor had missed the last seeds, and the disaster came within a second of a result | The voucher is made after the result, and takes the lost seed | **Open.** The plan names those rounds |

No survivors can make that voucher, since it commits to pads that they cannot derive. Only to hold each result back until its voucher is stored would mend it, at about a second for each. We did not build that.

**Tests.** `a_whole_copy_takes_the_place_of_one_that_is_bare_or_damaged`, and `an_award_can_be_proved_although_the_disaster_came_before_its_voucher`, which is expected to fail (cli).
