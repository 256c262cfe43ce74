# An agent signed waiting requests out of order (finding 178)

**How it showed.** An independent tester of the clients paused three workers for two seconds. Meanwhile a bidder sent its agent a bid for the next round, and a second later its withdrawal. Both were answered as saved, and the bid won.

**Cause.** Both requests waited for the operators, each by itself. The one whose wait ended last was signed last, and got the higher version.

**Mend.** A request takes a place in line as it comes (`agent::arrivals`). It does its own waiting for the operators as before, and is then signed only after every earlier request that shares a slot with it has been signed or has failed.
Requests for other slots pass it, so a bid for a round that the agent has prepared for is still signed during an outage.

**Test.** `a_request_that_waits_is_overtaken_only_in_other_slots`, in `crates/agent/src/tests.rs`, fails without the mend. The other tests there now pass a place in line, and are otherwise as they were.

**Cost.** Two requests that share a slot no longer run the sender's program side by side.
