# Finding 49: `-|` went below zero

**How it showed.** `let mut credit = 0;` and three turns of `credit -|= 1` gave -3. Starting from 1 they gave 0.

**Cause.** Two literals were combined exactly, by the saturating operators too. The loop then settled on `i32` to hold the result.

**Mend.** Where saturation matters, or an operand is negative, the literals first take the type that the reference gives them. That covers `+|` and `*|` as well.

**Test.** `a_count_that_saturates_stops_at_zero_wherever_it_starts`, in the language's `expressions`.

**Cost.** `let x: i8 = 3 -| 5` is refused, since the result is a `u32`. `4_000_000_000 *| 2` is `u32.MAX`, as it is for variables.
