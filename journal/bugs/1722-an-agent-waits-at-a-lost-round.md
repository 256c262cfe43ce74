# 1722: an agent waits at a lost round, and tells of no later win (open)

**Found by** an independent test of refoundings. 8ac24a05 has it too.

**How it showed.** A carrier's agent was off during a round whose record a refounding lost. It won a later round, but had no event and no award.

**Cause.** `follow_results` reads the rounds in order, and waits at the lost one.

**Mend.** None was tried, for lack of time. As in 1721, the agent must be told which rounds are lost.

**Test.** None yet.
