# 1722: An agent waited at a lost round, and told of no later win

**Found by** an independent test of the mends.

**How it showed.** An agent was off during a round whose record a refounding lost. It won a later round, and had no event or result. 8ac24a05 does the same.

**Cause.** `follow_results` goes in order, and was never told that the round is lost. `bidder results` waited in the same way.

**Mend.** That of [1721](1721-a-lost-record-stops-postings.md).

By reading, we also found that any error in looking through a missed round ended the agent. Such a round is now tried again, and outputs whose keys a disaster has taken count as lost. We staged neither.

**Test.** `a_folder_that_was_off_tells_of_the_loss_of_later_wins_and_of_what_turns_up` (cli).
