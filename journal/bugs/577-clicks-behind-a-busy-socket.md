# The page's clicks waited while programs kept the agent's socket busy (finding 277)

**How it showed.** An independent tester of the mend of [269](569-a-click-overtook-a-backlog.md) had programs hold more streams than the agent has descriptors, or flood its socket. A click on "Withdraw" was not signed meanwhile, and the page did not say so.
With the streams held until the close, the bid won. Before that mend the click went through in 0.3 s.

**Cause.** A click waited until the socket's queue had been seen empty, which may be never.

**Mend.** The agent now chooses the length of that queue, 4,096. A click also goes on after twice as many accepts, since all that was queued before it has then been accepted. If an accept fails, the click gets 503 and the page says that nothing was sent.
No timer is involved. Streams no longer take all descriptors ([279](579-streams-take-an-agents-descriptors.md)).

**Tests.** In `agent`, `a_click_does_not_wait_for_connections_that_come_after_it` failed before the mend. The two after it check that a click still waits for a full queue, and that it is refused after an error.
In the tester's script the bid was now withdrawn after 0.9 s and 1.4 s beside six flooding processes, and at once beside 1,100 connections (the script had to allow for their being closed).
In the script of 269, with 2,000 or 4,000 requests queued, no bid won against what the page said, in 12 auctions.

**Cost.** In a flood each click waits for up to 8,192 accepts. A machine that is set to allow longer queues no longer gives the socket one.
