# An honest appeal moved a close between operators that are far apart (finding 301)

**How it showed.** CI found it, once other mends had changed a schedule. With hops of 1 s and no fault, `timeouts_follow_a_slow_network` counted 15 hops for 5: a bidder had appealed as the rush began, and the close had moved by 10 s.

**Cause.** Under A4 an appeal that is open for 2 s shows an outage, and there no answer can come sooner. The longer allowance of [272](572-appeals-and-slow-syncs.md) needs echoes within 2 s, so it did not apply either.

**Mend.** An appeal shows nothing until it is two round trips old. The round trip is that to the third nearest counterpart, which two cheaters cannot lengthen even while one operator is away.

**Tests.** That one, unchanged, and `nor_if_the_operators_are_a_second_apart` in the client's `appeals`, which stages the appeal.

**Cost.** Over a round trip of more than 350 ms, cheaters can withhold an answer for two round trips before the close, and the close does not move. A bid that is begun so late has no time for an appeal anyway.
