# A lost successor shut a carrier out of the rule that still ran

**Found by** an independent test of refoundings.

**How it showed.** A carrier accepted `lane-2`, whose deployment a refounding then lost. Its status stayed `not_admitted`, and `/v1/program` and `/v1/awards` gave 503.

**Cause.** The agent waited without end to be admitted under the accepted name, before it looked for the other versions. The list of awards waits for those.

**Mend.** It waits only for an acceptance that is known to hold in this cluster. Any other [is reviewed](1723-a-bid-under-an-unaccepted-rule.md) once the versions are found. If its rule is lost, the agent serves the older version again, and offers whichever successor comes.

**Cost.** The older version's standing bids, which stopped at the acceptance, are removed so that they do not wake up. Its loads stay cancelled.

**Test.** `disaster::lost_successors::a_carrier_whose_successor_is_lost_trades_under_the_rule_that_runs` (cli).
