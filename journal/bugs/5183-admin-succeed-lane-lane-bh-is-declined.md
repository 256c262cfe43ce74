# `admin succeed lane lane.bh` is declined in a migrated cluster that had `lane-2`

**Open.** An independent test of the operators' tools found it at f4d25702.

- **Rank:** small. **Promise:** P577, and the changelog's step. **Script:** `verify/findings/operator/succeed_name_is_taken.py`.
- **What happens:** "a deployment has that name already", with no word of which name, or of `--name`.
- **Cause:** `name_for` in `cli/src/commands/admin/successor.rs` avoids only this market's names. **Repeated:** 3 of 3. **Control:** `--name next`.
