# An agent that has just resumed lists a stale withdrawal (finding 217)

**How it showed.** An independent tester of [the mend of 206](506-a-paused-agents-list.md) put the agent 100 ms from the operators, and asked for its list as it resumed. After 250 ms it listed a withdrawal as saved, though another folder
had bid since. That bid won. A list that was asked for 3 s later was right.

**Cause.** In an outage an agent listed what its folder knew, so that it could show pending bids. A timer decided what was an outage, and the answer did not say that nobody was asked.

A developer found four siblings:
- The list of auctions fell back in the same way.
- So did the check of a bid's auction, which then said with 422 that the round had no such auction.
- A round that had not opened by the calendar that the client last heard was listed as empty, without a question. `bidder sheets` shares that code.
- By a reading, the page asked for its list only when the agent had heard of a change, and so kept a stale one for good.

**Mend.** The fallback is gone. A list is the word of five operators who were asked after the request came, or else the answer is 503. A caller that wants what the agent has says `?unchecked=true`.
A flag in the usual answer lost: a program that does not know of it would be misled as before.

A round counts as unopened only when five operators have said so, each after it has answered a question with a fresh nonce.
The page checks every 15 s too, and always says when its list was last checked, or that it has not been.

**Tests.** In `agent`, these fail without the mend: `also_if_it_is_asked_for_before_the_links_are_back`, which is the tester's case, `in_an_outage_nothing_that_the_folder_knows_passes_for_the_operators_word` and
`a_round_that_opened_while_the_agent_was_out_of_reach_is_not_listed_as_empty`. The browser's test `it says when the cluster or the agent is out of reach, and carries on` checks the page's words.

**Cost.** In an outage a plain list takes 20 s and gives 503, where it took 250 ms. So does a bid for an auction that the agent has not seen. A list of an unopened round takes two round trips. An open page reads the party's sheets from the operators every 15 s.
