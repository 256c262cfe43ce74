# Three dead workers keep a motion from being in force (finding 1457, open)

**How it showed.** A review of the documents and the journal listed it. `admin revoke` and `admin schedule` report no success while three operators each have a dead worker that is not drained. `admin replace` does not end with two others down.

**Cause.** A dead worker cannot be told from one that is cut off and takes bids by an old ledger.

**Mend, for revocations.** `admin revoke` and a dismissal waited both for all workers and for five party seals. The seals alone strike whatever a worker that lags may sight, and the removal of a device has always relied on just those. So the first wait is gone.
`a_revocation_ends_although_three_operators_have_a_dead_worker` (cli) shows it.

**Still open.** A schedule has no such seals. Three workers that are only cut off can sight a sheet after the new close, and look just like dead ones. So a report of success could be false. Draining them ends the wait.
No mend of `admin replace` has been tried.

**The first lies outside the model** of two faulty operators, since three have a dead worker. The second does not: with two operators down and the leaver up, `admin replace` timed out after 120 s on real processes. That test is only in 941dfb13.

**Test.** `a_schedule_comes_into_force_although_three_operators_have_a_dead_worker`, in `control`, is expected to fail.

[A further reading](../1273-a-third-review-of-changed-tests.md) agrees for schedules.
