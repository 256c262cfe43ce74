# 113: A wrapped comment could still pass for code

**How it showed.** After the mend of [56](356-text-that-misleads.md), `check` accepted a comment within `let price = 100 ... ;` whose end a terminal shows as the line
`- rebate`. It also accepted `let floor`, then U+A60C, `1` and U+A4FC. Those two are letters to Unicode, and look like `=` and `;`.

**Cause.** A part of an expression needs no bracket, `=` or `;`, and nothing makes an author indent. And the letters of any script counted as prose.

**Mend.** Beyond column 80 a comment is ASCII, and the next word of the program must begin an item or a statement. Nothing can be put before such a word without a `;` or a brace.

**Test.** `nor_can_it_pass_for_a_part_of_an_expression_or_by_letters_that_look_like_symbols`, in the language's `characters`.

**Cost.** More long comments must be broken. Among the examples that was one, in `lane`.
