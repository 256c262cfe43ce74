# A rule was deployed with circuits that no operator had (finding 1453)

**How it showed.** An [independent check of upgrades](../1210-the-last-check-of-the-promises.md) deployed with the next release, and the rule stalled.

**Cause.** `admin deploy` chose the one of its two hashes that more operators had logged, even if too few had either.

**Mend.** It refuses if more than two operators have logged a release without that hash, and says which release to use.

The players of workloads (`run --cluster` and `load`) choose in the same way. That became due with the first release that has new circuits.

**Cost.** None.

**Test.** `no_rule_is_deployed_with_circuits_that_no_quorum_has` in `deployment`.
