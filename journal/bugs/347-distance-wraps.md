# Finding 47: `distance` wrapped around

**How it showed.** `distance(i32.MIN, 100)` was negative, so under `min_by` the farthest guess beat an exact one.

**Cause.** The difference was taken in the operands' signed type, which holds only half of the distances.

**Mend.** The result has the unsigned type of the same width, in which it is exact. Saturating would have made far guesses tie.

We read the rest of the library for answers that differ from the reference, and found one. `key_reaching` searches by bisection, so with a negative amount it could
miss the lowest key. It now refuses signed amounts, and says what to write.

**Tests.** In the language's `library`: `the_farthest_guess_is_not_the_closest`, `a_distance_is_exact_across_the_whole_type` and
`no_total_is_searched_for_among_amounts_that_may_be_negative`.

**Cost.** No gates. A rule that mixes a distance with signed numbers, or searches signed amounts, may need an `as`.
