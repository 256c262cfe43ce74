# A shorter period or higher quotas ignored a registrar's budget (finding 1466)

**How it showed.** A developer's test, left open by [finding 171](471-a-round-that-overruns-its-window.md).

**Cause.** A budget was checked only when it was given. The parties that it pays for come with no motion, and so with no further check.

**Mend.** Every forecast goes by `Deployment::promised_load`, which adds what is left of the budget. Default quotas and the pool are cut by the same figure. A new budget is planned without the one that it replaces.

**Cost.** A budget keeps its time while it is unspent. So a change may be refused until `admin registrar` lowers it, and the refusal says so.

**Tests.** `a_window_stays_long_enough_for_those_whom_the_registrar_may_still_admit` and `an_admission_gets_only_the_time_that_the_registrars_budget_leaves` in `cli`.
