# 1898: `check` stalled on a long chain of casts

**Found by** an independent test of the mends. The mend of [1417](1417-wraps-in-written-types.md) brought it in.

**How it showed.** A rule that unrolls to 30,000 pairs of casts took over two minutes.

**Cause.** Each question about a number followed the whole chain back.

**Mend.** It follows eight steps.

**Test.** `a_long_chain_of_casts_is_not_followed_to_its_end` (language).
