# A loop still chooses the type of a literal in an array (finding 202, open)

**How it shows.** An independent tester of [the mend of 193](493-a-literal-behind-none.md) began with `let mut scores = [None, None];` and set `scores[0] = Some(scores[0].or(START) - 1)` in three turns. A real cluster gives -3 from 0,
and 4,294,967,294 from 1. So does `r = [r - 1, 7][index]` for a bare `r`. The cluster and `bulkhead eval` agree, and with the type written out both starts do.

**Cause.** To make an array, or to index one by a varying value, the first turn's literal is given its type inside the loop's body. The check of 128 comes after the body, and takes that for a type which the literal has met.

**What is left to try.** No mend has been built. A scalar could remember that its type was only a default, or a loop could make every bare literal that it carries a `u32` before its first turn.

**Test.** `nor_does_it_in_an_array`, in the language's `expressions`, is expected to fail.
