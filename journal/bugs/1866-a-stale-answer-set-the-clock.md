# 1866: After a pause, an agent told every close too late

**Found by** an independent test of the core. The mend of 1333 brought it in.

**How it showed.** An agent was paused for 20 s while it asked for the operators' time. From then on `closes_in_ms` was 20 s too high, and a posting that came before the told close was refused.

**Cause.** The agent gave the question up, asked again, and took the waiting answers to the first for answers to the second.

**Mend.** Each question has a random number, which its answer repeats. Answers that lay unread for longer than the agent's patience are dropped too.

**Test.** `a_late_answer_to_an_earlier_question_does_not_set_the_clock` (agent).
