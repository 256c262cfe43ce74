# 1722: An agent waits at a lost round, and tells of no later win (open)

**Found by** an independent test of the mends.

**How it showed.** An agent was off during a round whose record a refounding lost. It won a later round, and had no event or result. 8ac24a05 does the same.

**Cause.** `follow_results` goes in order, and is never told that the round is lost.

**Mend.** None was tried yet.

**Test.** None yet.
