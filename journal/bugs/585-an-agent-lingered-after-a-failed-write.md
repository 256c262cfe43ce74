# An agent lingered after a failed write (finding 285)

**How it showed.** An independent tester filled a bidder's disk for a moment. The agent stayed up and said `connected`, but answered a withdrawal with 500 until the round was over, and the bid won. No supervisor would have restarted it.

**Cause.** The task that writes the client's journals ends at the first failure, as it must. The agent noticed only when it next marked a result as read.

**Mend.** `Client::stopped` ends when that task has, and the agent ends with it. The next process reads what the disk really holds, as after any crash.

**Test.** `an_agent_ends_as_soon_as_a_write_has_failed`, in `crates/agent/src/tests.rs`, fails without the mend. In the tester's case the agent ends, is started again, and saves the withdrawal.

**Cost.** The request that met the failure may get no answer in place of a 500. Until the agent is started again, nobody resends its pending sheets. That became [finding 296](596-an-agent-ended-and-could-not-start.md).
