# The page's clicks wait while programs keep the agent's socket busy (finding 277, open)

**How it shows.** An independent tester of the mend of 269 had programs hold more streams than the agent has descriptors, or flood its socket. A click on "Withdraw" was not signed meanwhile, and the page did not say so.
With the streams held until the close, the bid won. Before that mend the click went through in 0.3 s.

**Cause.** A click waits until the socket's queue has been seen empty, which may be never.

**Why the mend of 269 stays.** Without it an older bid can win over a withdrawal that was called saved. Here the page never shows the bid as withdrawn.

**What is left to try.** No mend has been built. The click could go on after as many accepts as the queue can hold, and be refused aloud while nothing can be accepted.

**Test.** `a_click_does_not_wait_for_connections_that_come_after_it`, in `agent`, is expected to fail.
