# `admin schedule` confirmed a schedule for another round (finding 183)

**How it showed.** An independent tester of the operator's tools closed round 0 early by hand, and asked for the open round to close when round 0 would have. `admin` said that the rule had this schedule already,
and exited with 0. Round 1 was to close a period later.

**Cause.** Without `--round`, the same time and period were taken for the same schedule, whichever round that was set for. This was meant for an administrator who comes after the first round has closed on time.

**Mend.** They are taken so only if the schedule is set for the open round, or for an earlier one and that time has passed. Otherwise the command could mean either, so it fails and asks for `--round`.

**Test.** `verify/scenarios/183-schedule-already.sh`.

**Cost.** None.
