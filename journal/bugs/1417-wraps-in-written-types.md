# 1417: Arithmetic wrapped around in a written type, often with no warning

**Found by** a reading of the manual's limits.

**How it shows.** `offer.price - 100` on a `u32` of 50 is over four billion, and `check` says nothing. So it is with signed numbers, narrowing casts and totals of plain integers.

**Cause.** The language defines these as wrapping. The lint follows only unsigned sums and products of bids.

**A first mend.** No width that the compiler chose wraps below 64 bits ([1304](1304-a-sum-wrapped-in-an-inferred-width.md)).

**What failed.** e9e47c77 made the lint treat every integer as it treats amounts, wherever the value comes from, so that a possible wrap could be refused. It flagged 10 of the 45 examples that stand alone, `market` and `budget` among them. The lint reads no conditions, so it cannot see a guard. To refuse those would break rules that follow the manual, and to saturate would change what they mean.

**Mend.** `lower::wrapping` is now a sound analysis of intervals. It takes bids, parameters, state and random numbers at any value, covers every operator, cast and total, signed too, and bounds what a loop can gather.
It reads the conditions under which a number is used, and knows that `min(a, b)` is at most `a`. So no wrap is silent, in lists of up to 65,536 rows.

**Why it still is no refusal.** Eleven of the examples drew a warning, and by our reading none of them can wrap. Most rest on a relation between two totals, which intervals cannot see.
The manual defines the plain operators as wrapping, so a refusal would break sound rules that follow it. An author who goes on past the warning still gets a wrapped number.

**Cost.** Some sound rules get a warning. Those examples now saturate or cap where they did not need to. Their results are the same, their hashes are new, and they have a few more gates.

**Tests.** `wrapping` (language). One test draws 1,500 random expressions, and compares those without a warning with exact arithmetic, on all 65,536 pairs of inputs.
