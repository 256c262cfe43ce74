# An agent that has just resumed lists a stale withdrawal (finding 217, open)

**How it shows.** An independent tester of [the mend of 206](506-a-paused-agents-list.md) put the agent 100 ms from the operators, and asked for its list as it resumed. After 250 ms it listed a withdrawal as saved, though another folder
had bid since. That bid won. A list that is asked for 3 s later is right.

**Cause.** In an outage an agent lists what its folder knows, so that it can show pending bids. It takes links that are still being dialled for an outage, and its answer does not say that nobody was asked.

**What is left to try.** No mend has been built. A longer wait would only make it rarer. The answer, and the page, should say when a list is the folder's alone.

**Test.** `also_if_it_is_asked_for_before_the_links_are_back` in `agent` is expected to fail.
