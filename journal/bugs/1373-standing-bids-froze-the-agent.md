# Standing bids froze the agent

**Found by** an independent test of the agent.

**How it showed.** With 500 standing bids and 30,000 auctions, the agent took no request for 8 s of every 18. Bids by hand missed the close.

**Cause.** Every standing bid was matched with every auction each 10 s, with the auction's words split anew for each pair. That ran in the task that also accepts connections.

**Mend.** The server has a task of its own. Matching runs among the heavy tasks, splits an auction's words once, and is kept until the listing or the standing bids change.

**Cost.** The agent keeps the open round's matches in memory. A browser has one thread, so there the page still waits for one matching in each round.

**Test.** `the_agent_answers_while_its_own_task_is_busy` (agent).
