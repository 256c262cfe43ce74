# A saved bid could not be amended in an outage, after workers had restarted (finding 216)

**How it showed.** `an_agent_loses_nothing_to_crashes_and_logs_no_bid` once got a 503 for its amendment, under load. A developer who looked for ways to that answer found this one. It is not known to be the way that run took. A cluster that goes down before the agent has prepared is none, since the first bid prepares before it signs.

**Cause.** If three workers have started since a range was granted, they cannot confirm it, and a bid's check gives it up. The bid is saved, but nothing reserved anew until the next bid or window.

**Mend.** The agent then prepares again before it answers `saved`, within the time that the request allows. A request that did not wait for its fate still left that to the next bid, which is [finding 250](550-a-bid-that-did-not-wait.md).

**Test.** `a_bid_that_was_saved_after_a_restart_of_the_workers_can_be_amended_in_an_outage` in `agent` fails without the mend.

**Cost.** That one answer takes two more round trips.

**The 503 in that test was not seen again.** After this mend, a developer repeated the test's first steps 80 times on a busy machine: 73 on one core, and 7 with the nodes and the agent paused at random for up to 6 s. Every amendment got 202, and no range went unconfirmed.
By a reading, a range that is given up is the only thing that a prepared agent would wait for there. So this cause is likely, and not shown.
