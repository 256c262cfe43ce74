# Removing an old copy deletes the live standing bid's backup

**Open.** An independent test of the agent found it at f4d25702. Paths are under `crates/agent/src`.

**Loss. P341, P556.** `verify/findings/clients/stale_copy_deletes_the_backup.py`.

A laptop has a copy of the office's standing bid, which it does not use. The office changes the price. The owner tidies the laptop's old copy away.
The office goes on bidding, and shows `"backed_up":true`. After `recover`, the new folder has no standing bid, and its count of wins is gone.
For a copied folder, the product itself advises "remove it here too".

**Cause.** `Contents::updated` in `model/standing/backup.rs` removes by name, whatever the edition. `backed_up` is the folder's own memory, and is never compared with the operators' again.

**Shown** 3 of 3. **Control:** with the copy left alone, the new folder has it.

**Proposed mend.** Remove only the edition that this folder had. Put a live one back if the backup lacks it.
