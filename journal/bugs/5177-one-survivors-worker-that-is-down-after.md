# One survivor's worker that is down after a resumption stops the market, and no `vouch` is offered

**Open.** An independent test of the operators' tools found it at f4d25702.

- **Rank:** hang. **Promises:** P29, P13. Runbook, step 5: "Unless all seven do, they ask you to vouch." **Script:** `verify/findings/operator/survivor_away_stops_all.py`.
- **What happens:** Three disks are lost, and all four survivors report, sign and finish. One survivor's worker stays down. Seven control nodes and six workers run, with three whole survivors, which would do for a plan.
  For the 60 s that the script waits, no shard is served. `status` says STOPPED and "do as any WAITING line says", and no operator has one. It ends when that worker starts.
- **Cause:** `has_heard_survivors` in `intake/src/recovery.rs` needs every reporter's book, and `Grounds::Everyone` all six peers'. No `Word` lifts either, so `awaited_word` gives nothing. The wait guards against a cheater, but has no way out and names nobody.
- **Repeated:** 2 of 2, and once by chance through the crash of 5178 (90 s, with a spare that did not take over). **Control:** a lost operator's worker stays down: six serve.
- **Proposed mend:** Offer `vouch --lost` when three whole survivors have been heard, and name the awaited one.
