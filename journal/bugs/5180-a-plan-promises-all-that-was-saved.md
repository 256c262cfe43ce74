# A plan promises "all that was saved", with no warning, when five workers' disks are gone

**Open.** An independent test of the operators' tools found it at f4d25702.

- **Rank:** wrong statement by the tool. The loss itself takes five faults. **Promises:** P123, P563. **Script:** `verify/findings/operator/plan_hides_lost_workers.py`.
- **What happens:** Five operators report, of which three have empty workers' folders, as the runbook's step 1 allows. The plan has no WARNING and says "open, with all that was saved". A saved bid is then missing, and the load has no winner. Only the later `vouch --lost` tells of a risk.
- **Cause:** `Plan::warn` in `resume/src/summary.rs` counts reports, and not those that hold each open shard.
- **Repeated:** 2 of 2. **Control:** one more worker's disk survives, and the bid wins.
