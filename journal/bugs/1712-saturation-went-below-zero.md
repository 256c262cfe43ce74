# 1712: After the mend of 1304, `-|` went below zero

**Found by** an independent test of the mends.

**How it showed.** `(rate * far - 50) -| credit` was -100 for 0, so an unchanged rule picked another winner.

**Cause.** The difference had gained a sign, and `-|` went by it.

**Mend.** A type remembers that its sign was inferred, and `-|` then stops at zero.

**Test.** `saturation_stops_at_zero_unless_the_author_wrote_a_sign` (language), which failed before.
