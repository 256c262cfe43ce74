# 1304: A sum wrapped around in a width that nobody wrote

**Found by** an independent test of the language.

**How it showed.** `60.00 / 1 + 40.00 / 1` was 18.08, so the best carrier lost.

**Cause.** A quotient or product of quantities gets the narrowest type that holds it, here `u13.2`, and the next sum was done in that type. The same held for differences, `+|`, the library's totals, variables that gather in a loop, the common type of two unlike ones, and integers whose units had cancelled.

**Mend.** A quantity's type now says whether its author wrote its width (`lower::widths`). An inferred width grows: `+` and `-` are exact, a total has room for 2²⁰ of the largest rows, and a variable goes to 64 bits.

| passed over | why |
| --- | --- |
| Give a literal dividend its default `u32` | It mends the sample alone. `n * 1.5 + n * 1.5` still wraps at 409.5 |
| Make every inferred type 32 or 64 bits wide | `let x: u16.1 = n * 1.5` would be refused, and at 64 bits so would most divisions |
| A primitive in `std.bh` that widens a total's rows | It was built, and worked. But a rule's hash covers places in the library's text, so nearly every rule got a new hash. A large deployed rule, which is compiled again at each start, would have stopped. `combine` now notices such a total by itself |

**Cost.** A source that adds inferred amounts compiles to another program. If it puts the sum into a declared type that may not hold it, it is refused until its author writes `as` or `+|`. A deployed rule keeps its meaning. The first mend had three faults of its own: 1711, 1712 and 1713.

**Tests.** `inferred_widths` (language). Four of its five failed before the mend, and the fifth pins what must not change.
