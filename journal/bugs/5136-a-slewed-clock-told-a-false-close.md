# An agent whose clock was slewed told a false close

**Found** by an independent test of the core, with wrong clocks.

**How it showed.** An agent started on a clock that was 4 s fast, which was then slewed right by a twelfth. It told a close that was 4 s too late, and a bid 2.5 s before that was refused.

**Cause.** The client kept its offset from the operators' time for an hour, unless its wall clock moved against its monotonic one. A slew moves both.

**Mend.** While the offset is 250 ms or more, the client asks again every minute, and every 5 s in the last 15 s before a close. A slew then costs 0.42 s at most. Clients whose clocks agree ask no more often than before.

A first design asked every 2 s for as long as the offset kept changing. Two cheaters can make it change, within the spread of the honest clocks, and so could have had every bidder ask all the time.

**Test.** `a_clock_that_is_slewed_is_followed_whenever_that_begins`, in `client`, tests the pauses alone. `agent-clock-is-slewed.py` runs an agent.

**Left.** If clocks that agreed are slewed apart, that is noticed within an hour.
