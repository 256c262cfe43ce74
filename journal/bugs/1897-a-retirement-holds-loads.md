# 1897: The old version's retirement held loads beyond one quota

**Found by** an independent test of the mends. The mend of [1731](1731-one-load-under-two-versions.md) brought it in.

**How it showed.** One folder had 600 loads for a later round of the successor. The old version was retired, and 314 were held until their shipper resumed them.

**Cause.** As in [1895](1895-transfers-need-the-old-quota.md). Transfers are also put off until they are due, and a retirement leaves one round for them.

**Mend.** If the transfers do not fit that round, the agent signs a handover beside the quota. No folder calls a load expired in a listing that has one, so none need be held.

**Cost.** Those loads wait until that listing is final. A device under the old version holds its loads where it would have called them expired.

**Still open.** Loads that are not yet transferred are held if the agent can sign nothing between the retirement and the last listing: it is off, or the retirement comes in a round's later stage.
A mend would have no folder call a load expired at a retirement without the successor's word. That would keep every shipper who does not accept waiting for a rule that it has declined, and was not built.

**Tests.** `the_old_versions_retirement_holds_no_load` and `a_load_that_is_listed_beside_a_handover_is_awarded_once_and_does_not_expire` (cli). `a_retirement_while_the_agent_is_off_holds_no_load` is expected to fail.
