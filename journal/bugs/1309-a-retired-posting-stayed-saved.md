# A posting that a retirement dropped stayed `saved`

**Found by** an independent test of the core.

**How it showed.** A posting for round 2 was saved, and the rule was retired after round 1. It stayed `saved` for good, with no outcome and no event.

**Cause.** The list took a round that never opens for one that is not listed yet.

**Mend.** As for [a void posting](1308-a-void-posting-stayed-saved.md), with the fate `retired`. The poster is told as soon as the calendar has the retirement, and the page shows that round.

**Test.** `loads::changes::a_poster_is_told_that_a_retirement_has_dropped_its_posting` (cli).
