# Finding 48: an `if` at the start of a block lost its value

**How it showed.** `if rush { 150 } else { 100 } - 10` gave -10, and after `let x =` it gave 140.

**Cause.** An `if` that begins a statement also ends it. `-`, `[`, `|` and `||` can continue an expression or begin one, so they began the next.

**Mend.** The parser refuses those four after an `if` that may have a value, and says to put parentheses or a `;`. No other operator can begin an expression.

**Test.** `an_if_at_the_start_of_a_block_never_loses_its_value`, in the language's `expressions`.

**Cost.** An `if` whose arms end in a call needs a `;` before an array, even if the call gives nothing.
