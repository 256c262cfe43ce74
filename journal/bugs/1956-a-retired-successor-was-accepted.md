# A retired deployment was accepted as a successor (finding 1956)

**How it showed.** An independent test of the operator's tools found it. `admin succeed` linked a rule to a retired one, for good.

**Cause.** Nothing looked at whether the successor would run.

**Mend.** `admin succeed` and `admin approve` refuse to make that link. They also refuse an earlier deployment or a second successor before any pool is opened. The ledger's rule is unchanged, so a retirement that is enacted between the approvals has the effect of one just after the succession.

**Test.** `a_retired_deployment_is_refused_as_a_successor` (cli).
