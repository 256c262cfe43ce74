# A paused agent listed a stale withdrawal as saved (finding 206)

**How it showed.** An independent tester of the clients paused an agent that had withdrawn its bid, restarted the workers one by one, and bid from a second folder. With all seven in reach again, the agent listed the withdrawal as saved. The bid won. And when a list did take a sheet back, it showed that long-saved sheet as pending.

**Cause.** The mend of 176 asked the operators only if the agent had overheard another process reserve. A link that is down just then never tells of that.

**Mend.** Every list asks. Only while too few operators are in reach does an agent that has caught up before, and has heard of no other process, list what its folder has. That list lacks whatever another folder has bid meanwhile. A list also waits up to a second for the receipts of sheets that were taken back.

**Test.** `the_list_has_a_saved_withdrawal_that_was_made_while_the_agent_was_out_of_reach` in `agent` fails without the mend.

**Cost.** Each list of an open round reads the party's sheets from the operators, which was not measured for a large bidder. In an outage a list takes 250 ms. If a quorum is in reach but does not show the sheets within 20 s, the answer is 503.
