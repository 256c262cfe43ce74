# A void posting stayed `saved`

**Found by** an independent test of the agent.

**How it showed.** A refounding voided round 1. Its posting stayed `saved` with no outcome, its named repeat got 200, and to post it for round 2 got 409.

**Cause.** A posting's sheet belongs to the round before, which was kept. Nothing asked whether its own round was void.

**Mend.** `postings::dropped` compares the two rounds' geneses. The posting is `refused` with the fate `void`, in the agent, its archive and `bidder postings`. Its repeat gets 409, its reference is free, and there is an event, `posting.dropped`.

**Test.** `disaster::postings::a_void_posting_is_not_called_saved_and_can_be_posted_again` (cli).
