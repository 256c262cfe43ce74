# 1854: Awards of a kept round could not be proved

**Found by** an independent test of the operator's tools, on real processes.

| how it showed | cause | now |
| --- | --- | --- |
| Spares were killed while they wrote a voucher, which the former workers had whole | `finish` went by the journal's name | Of several copies of a voucher or a record, it takes one that is whole |
| A survivor had missed the last seeds, and the disaster came within a second of a result | The voucher is made after the result, and takes the lost seed | Such a result is withheld until five have its voucher |

No survivors can make that voucher, since it commits to pads that they cannot derive. [1851](1851-a-published-round-was-void.md) has the rule that withholds results, its cost and its limits.

**Tests.** `a_whole_copy_takes_the_place_of_one_that_is_bare_or_damaged`, and `an_award_can_be_proved_although_the_disaster_comes_as_soon_as_it_is_read` (cli).
The second replaces one that deleted the survivors' vouchers afterwards, and so staged a state in which nobody can have read the award any more.
