# A loop chose the type of a literal behind `None` (finding 193)

**How it showed.** An independent tester of the compiler's mends began with `let mut score = None;` and set `score = Some(score.or(START) - 1)` in three turns. A real cluster gave -3 from 0, and 4,294,967,294 from 1.

**Cause.** [The mend of 128](428-a-loop-chose-a-literals-type.md) compared a literal only with a literal. What `None` holds has no type before the first turn.

**Mend.** Such a part counts as a literal that has met no type, which is a `u32`. A loop that makes it a literal of another type is refused.

**Test.** Two more cases of `the_first_turn_of_a_loop_does_not_choose_the_type_of_a_bare_literal`, in the language's `expressions`.

**Cost.** `let mut best = None;` needs a type if a loop assigns it `Some(-1)`. No example is refused.
