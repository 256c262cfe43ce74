# 1865: An agent that had started in an outage exited when a key was rotated

**Found by** an independent test of the core.

**How it showed.** An agent started while three operators' workers were down. Another operator rotated its key, and the agent exited with 1. Its pending withdrawal waited for a person.

**Cause.** By rule Y9, a client stops if a key that answered before a quorum did proves to be retired. The agent made new clients only after a refounding.

**Mend.** It makes them in this case too, and so does the phone. The rule is unchanged. A `bidder` command still ends with the reason, and can be repeated.

**Test.** `an_agent_that_started_in_an_outage_outlives_a_rotation` (cli).
