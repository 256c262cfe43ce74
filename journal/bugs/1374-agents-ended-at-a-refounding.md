# Busy agents ended at a refounding

**Found by** an independent test of storage and upgrades (it was also known as K50).

**How it showed.** If the nodes died as results arrived, 10 and 17 of 30 agents exited, saying that the client had stopped.

**Cause.** A refounding ends the client's tasks, so each call under way fails with `Stopped`. The agent began anew only if the first error that it saw was `Refounded`.

**Mend.** Whatever the error, the agent asks each of its clients whether the cluster is given up.

**Test.** `agents_that_are_busy_with_a_result_outlive_a_refounding` in `crates/cli/tests/cluster/disaster/telling.rs`. The bug is a race, so the test uses twelve agents.
