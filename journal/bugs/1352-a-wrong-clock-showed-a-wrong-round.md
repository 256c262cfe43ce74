# A wrong clock showed a wrong close or round

**Found by** an independent test of the phone's page.

**How it showed.** With a clock 130 s off, the countdown was wrong, or the board showed a round that had no loads yet.

**Cause.** A calendar has the closes by the operators' clocks, and the client compared them with its own. No reply told the time.

**Mend.** A client can ask every gateway for its time. Each answer gives the least by which its own clock can be off, and it takes the middle one of a quorum's, which two cheaters cannot move beyond the honest ones. The agent asks at its start, every hour, and when its wall clock jumps against the monotonic one. The commands that choose a round by the clock ask once.

A new kind of request would make a gateway of protocol 12 end the link, and a time in the calendar would keep operators from agreeing on it. So the question has the form of a hello, which an old gateway answers with a welcome.

**Cost.** One more kind of reply. Against gateways of the last release a bidder still goes by its own clock.

**Test.** `the_round_and_its_close_go_by_the_operators_time_whatever_two_cheaters_tell` (agent), and "A phone whose clock is wrong shows the exchange's round and close" in `crates/wasm/browser/mishaps.test.js`.
