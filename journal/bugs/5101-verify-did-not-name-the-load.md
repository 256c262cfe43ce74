# `verify` printed the same for a posting and for another load's cancellation

**Found by** an independent test of secrecy and access.

**How it showed.** Both proofs gave "The proof is sound. kind saved load", and nothing that told them apart. Only `--json` did.

**Cause.** The command's list of fields was not extended when proofs of loads came.

**Mend.** It prints the reference, and a line `posted` or `cancelled` for each row. For a result it prints the load's id too.

**Test.** `parties_prove_their_results_and_named_auditors_audit_the_live_cluster` in `bulkhead`.
