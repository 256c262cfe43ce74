# `admin schedule` fails after three replaced disks, or three spares' takeovers

**Open.** An independent test of the operators' tools found it at f4d25702.

- **Rank:** hang and wrong exit code. **Promises:** P243, P237. **Script:** `verify/findings/operator/schedule_after_replaced_disks.py`, also with `--spares`.
- **What happens:** Three operators replace a disk in turn, and all seven are ready. The command exits with 1 after its patience (25 s here), though the deadline is set.
  The same after three takeovers with the dead workers drained, so the known issue's advice, "Drain those first", does not work.
- **Cause:** `motions_followed` in `control/src/node/workers/mod.rs`: `is_open_to_replaced_node`, and `left_before`. A mend in `Ledger::resume` alone leaves both.
- **Repeated:** 2 of 2 with disks, 1 of 1 with spares. **Control:** two replaced disks.
