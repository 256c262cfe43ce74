# 1714: Exact sums refuse some sources that 8ac24a05 took

**Found by** an independent test of the mends.

**How it showed.** `let x: Money = rate * far + 12.50 dollars` is refused, and so is a total of wide products that is divided by a number with places.

**Cause.** The exact sum does not fit the declared type, or leaves the division no room in 64 bits.

**Mend.** None. Both could wrap around before, and the message says how to narrow them. The changelog has the step. A deployed rule is not touched.

**Test.** None, since the refusals are meant.
