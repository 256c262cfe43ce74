# 1896: Arithmetic on constants wraps around with no warning (open)

**Found by** an independent test of the mends.

**How it shows.** With `const RATE: u16 = 300`, `RATE * 500` is 18,928, and `check` says nothing.

**Cause.** Lowering folds constants before [the analysis](1417-wraps-in-written-types.md) sees them.

**Mend.** None was tried. The folding must note a wrap, outside the program and its hash, unless it is in an arm that is not taken.

**Test.** `a_wrap_among_constants_is_told` (language) is expected to fail.
