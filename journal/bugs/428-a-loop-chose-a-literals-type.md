# Finding 128: the first turn of a loop chose the type of a bare literal

**How it showed.** After `let mut c = 0;`, three turns of `c -= 1` over a list gave -3, and `c < 5` held. From 1 they gave 4,294,967,294, as the `u32` that the
reference promises. Likewise `c *= 100000` was a `u64` from 100,000 and a `u32` from 1. `fold` did the same.

**Cause.** Two bare literals are combined exactly. A loop finds the types of its variables by a trial, which sees only the first turn.

**Mend.** A loop that turns a bare literal into a literal of another type is refused, and the error says to write the type. Making it a `u32` would have kept
the promise too, but would have changed a score that goes up and down into one that wraps, without a word. The reference now says that literals are exact.

**Test.** `the_first_turn_of_a_loop_does_not_choose_the_type_of_a_bare_literal`, in the language's `expressions`.

**Cost.** `let mut best = 0;` needs a type if a loop assigns it `-1`. No example is refused.

It was found by an independent attack on the compiler's mends.
