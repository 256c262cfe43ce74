# A loop chose the type of a literal in an array (finding 202)

**How it showed.** An independent tester of [the mend of 193](493-a-literal-behind-none.md) began with `let mut scores = [None, None];` and set `scores[0] = Some(scores[0].or(START) - 1)` in three turns. A real cluster gave -3 from 0,
and 4,294,967,294 from 1. So did `r = [r - 1, 7][index]` for a bare `r`. With the type written out, both starts agreed.

**Cause.** A loop finds the types of its variables by trials, and in the first a bare literal is still a known number, so `0 - 1` is exactly -1. The mends of 128 and 193 looked for that in what the body left in each variable.
An array gives the literal its type inside the body, and so hid it.

**Mend.** The compiler now looks where the mistake is made. It notes each piece of exact arithmetic whose result would settle on another type than its operands. One that an early trial has, and the loop itself lacks,
worked on a value that only the first turn has. The loop is then refused, wherever the result went, and the error says to write the type.

**Tests.** In the language's `expressions`, both of these fail without the mend: `nor_does_it_in_an_array`, and `a_bare_literal_in_a_loop_gives_what_a_u32_gives`, which holds 192 loops against the same ones with the type written.

**Cost.** A loop that works out `i - 1` for a bare `i` that starts at 0 needs `i`'s type, even if the result changes no type. No example is refused.
