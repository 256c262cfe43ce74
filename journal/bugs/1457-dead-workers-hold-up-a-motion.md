# Three dead workers keep a motion from being in force (finding 1457, open)

**How it showed.** A review of the documents and the journal listed it. `admin revoke` and `admin schedule` report no success while three operators each have a dead worker that is not drained. `admin replace` does not end with two others down.

**Cause.** A dead worker cannot be told from one that is cut off and takes bids by an old ledger.

**Mend.** None has been tried yet.

**Test.** `a_schedule_comes_into_force_although_three_operators_have_a_dead_worker`, in `control`, is expected to fail.
After two minutes the schedule is in force with two dead workers, and not with three. `admin revoke` and `admin replace` have no test.
