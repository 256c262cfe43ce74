# A click overtook the connections that waited at the socket (finding 269)

**How it showed.** An independent tester paused the agent, made 2,000 requests and then a bid on `agent.sock`, and then clicked "Withdraw". The bid won with no complaint, in 7 auctions of 7.

**Cause.** A program's request gets its position when it is accepted. The page's two round trips ended before the kernel's queue was empty, so the click got the lower position ([256](556-clicks-out-of-order.md)).

**Mend.** A click gets its position only once the loop that accepts has found the kernel's queue empty (`agent::socket`). Then the earlier bid gets 409, or the click does.

**Test.** `a_click_comes_after_all_that_waits_at_the_socket` in `agent`, which fails without the wait. In the tester's script the page now shows the documented 409 in 3 auctions of 3. The bid still stands until the owner clicks again.

**Cost.** Clicks wait for as long as programs keep that queue from emptying, or the agent has no file descriptor left. Neither was tried.
