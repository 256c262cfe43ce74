# 1896: Arithmetic on constants wrapped around with no warning

**Found by** an independent test of the mends.

**How it showed.** With `const RATE: u16 = 300`, `RATE * 500` is 18,928, and `check` said nothing. Nor did it for `300 as u8`, or for a total over an array that is unrolled.

**Cause.** Lowering folds constants before [the analysis](1417-wraps-in-written-types.md) sees them.

**Mend.** The folding notes each wrap (`wrapping::constants`), and the author gets the warning `wraps`. The notes are no part of the program, so every rule keeps its meaning and its hash.
Notes are dropped for an arm that is never taken, and for a loop's early trials, which take a counter for a constant. It is no refusal, since the manual defines these operators as wrapping.

**Passed over.** To leave such an operation unfolded would change hashes, and state and ranges need the constant.

**Cost.** `check` and the editor lower a rule twice. A constant that wraps is told even if nothing uses it.

**Tests.** `a_wrap_among_constants_is_told` and the two after it (language).
