# Finding 56: a constant passed for a library function, and a comment for code

**How it showed.** With `const descending = |key| key;`, `explain` printed `sort_by(descending)` for a sort that rises. And a terminal shows the end of a long comment
as a line of its own, where an author could put a statement that the rule does not have.

**Cause.** Only `fn` and `let` were checked for the library's names. Nothing limited a comment.

**Mend.** A constant that is a function cannot take such a name, however it comes by its value. Beyond column 80 a comment holds only letters, digits, single spaces
and plain punctuation, so it has no indentation, bracket, `=` or `;` there. A limit on its length alone would have had to be 80, and would have refused most examples.

**Tests.** `no_constant_passes_for_a_function_of_the_library` in the language's `errors`, and `the_end_of_a_long_comment_cannot_pass_for_code` in its `characters`.

**Cost.** A long comment with a bracket near its end must be broken. A terminal of under 80 columns is not provided for.
