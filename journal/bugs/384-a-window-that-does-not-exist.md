# A window that does not exist

**How it showed.** One honest gateway was a window behind, and two cheaters said that the first open window was stage 1 of a rule with one stage. An agent
that started then showed no result of any round, and `bidder results` never ended.

**Cause.** The client takes the third highest claim for the first open window. That lies between two honest claims, but need not be one.

**Mend.** A stage that does not exist stands for the first of the next round, which the higher honest operator must have reached. Calendars that came before
the program was known are put right when it is.

**Test.** `nor_do_those_that_name_a_stage_which_the_rule_does_not_have`, in `crates/client/tests/bidder/false_window.rs`.

**Cost.** None.
