# 1417: Arithmetic wraps around in a written type, often with no warning (open)

**Found by** a reading of the manual's limits.

**How it shows.** `offer.price - 100` on a `u32` of 50 is over four billion, and `check` says nothing. So it is with signed numbers, narrowing casts and totals of plain integers.

**Cause.** The language defines these as wrapping. The lint follows only unsigned sums and products of bids.

**What is mended.** No width that the compiler chose wraps below 64 bits ([1304](1304-a-sum-wrapped-in-an-inferred-width.md)).

**What failed.** e9e47c77 made the lint treat every integer as it treats amounts, wherever the value comes from, so that a possible wrap could be refused. It flagged 10 of the 45 examples that stand alone, `market` and `budget` among them. The lint reads no conditions, so it cannot see a guard. To refuse those would break rules that follow the manual, and to saturate would change what they mean.

**Left to try.** An analysis of ranges that reads conditions, with a spelling for arithmetic that is meant to wrap.

**Test.** `a_difference_of_plain_integers_does_not_wrap_in_silence` (language) is expected to fail.
