# Nothing told an agent's page to list its bids anew (finding 233)

**How it showed.** An independent tester paused an agent whose page showed a saved withdrawal, restarted the workers, and bid in that slot from another folder. The agent resumed and reached all seven.
Its `bids_revision` never moved, so the page said "withdrawn" until the close, and the bid won.

**Cause.** The revision counted the client's events. Another folder's bid is an event only because its receipts are overheard, and a link that is down hears none.

**Mend.** A new link is an event too (`Event::Connected`). Since [finding 217](517-a-far-agents-list.md) the page also checks every 15 s whatever the revision says, but a program that watches the revision had no such help.
The revision is still only a hint, as the API's description now says: only a list is the operators' word.

**Test.** `the_revision_of_the_bids_moves_when_the_agent_may_have_missed_one`, in `agent`, fails without the mend. In the tester's case the page now shows the new bid.

**Cost.** An open page checks its list once more for each new link.
