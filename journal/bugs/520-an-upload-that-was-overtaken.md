# A withdrawal was signed before the upload that it followed (finding 220)

**How it showed.** An independent tester of the clients wrote an upload of 2,000 rows to a paused agent, and half a second later the withdrawal of one of its bids. Both were called saved, and the withdrawn bid won in 5 rounds of 8. With no pause it was 1 of 8.

**Cause.** The mend of 178 gave a request its position only once its body had been read. A withdrawal has no body, and each connection is a task of its own.

**Mend.** A request's position is that of its connection, which the kernel keeps in order through a pause too. Nothing shows when a second request on a connection was sent, so the agent ends each after its first answer.
A request still waits for the earlier ones that have been read. It cannot wait for those that have not, since a connection may stay silent. So an earlier request that finds a later one signed in one of its slots is refused with 409, as a whole.
The page's requests go by their serials ([136](436-a-reloaded-page.md)).

**Test.** `a_bid_that_is_read_late_does_not_outrank_the_withdrawal_that_followed_it` in `cli` fails without the mend. In the tester's script the withdrawn bid now won in none of 8 rounds with the pause, four of which gave the upload 409, and in none of 8 without.

**Cost.** A program connects for each request. One that sends overlapping requests for a slot may get 409 for the earlier. One that makes connections ahead of time must use them in that order: the agent cannot see in which order it wrote to them.
