# An agent with a fast clock placed no standing bid

**Found by** an independent test of the agent.

**How it showed.** With windows of 10 s and a clock 15 s fast, no bid was placed in any round, and the state was `bidding`.

**Cause.** It bid in the window that was due by its own clock. That was the next round, whose predecessor was not counted yet.

**Mend.** It bids in the window that the operators call open.

**Cost.** An agent that starts between a close and its agreement signs a sheet that is refused as late.

**Test.** `an_agent_whose_clock_is_a_window_fast_places_its_standing_bids` (agent).
