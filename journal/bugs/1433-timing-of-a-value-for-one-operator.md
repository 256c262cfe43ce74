# The count of gates told of a value that only operators may read (finding 1433)

**How it showed.** The documents admitted it, and a test asserted it: a reserve of 1 gave no AND gate, and one of 12,345 gave 640. Every bidder can read that count, so a second, independent reading found it a true bug within the model.

**Cause.** Plaintext at the operators counted as readable by `1 operator`. But a plaintext value shapes the circuits, so it is readable in part by anyone.

**Mend.** Selection and the validator now let the operators hold in plaintext only what is public.

The first form of this mend stopped any deployed rule with such a value that is too large for the log, since that is compiled again at each start. `reproduce` now selects for it as the previous release did (`released.rs` in deployment).

**Cost.** Such a value is computed on in shares. No example has one. A deployed rule keeps its compiled form, so it needs a successor.

**Test.** `the_count_of_gates_does_not_follow_what_only_operators_may_read` (compiler).
