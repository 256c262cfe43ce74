# A migration finds a damaged intake journal only after the operator has signed

**Open.** An independent test of the operators' tools found it at f4d25702.

- **Rank:** other. **Promises:** P176, P115. **Script:** `verify/findings/operator/damage_found_after_signing.py`.
- **What happens:** `report`, `plan` and `sign` pass. `finish` fails each time, and says to go on with a new folder. A running node would have salvaged the journal, but the old release is fenced by then. Damaged `grants-` do the same (once).
- **Cause:** `rewrite` in `migrate/src/twelve/operator/folders.rs` has no salvage, and `Site::check` reads neither.
- **Repeated:** 3 times. One more flip, late in the file, was not taken for damage, and was not followed up. **Control:** no damage.
