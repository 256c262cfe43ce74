# A constant that was only called could take a library function's name (finding 297)

**How it showed.** A developer followed up a lead. With `fn add(a, b) { a + b }` and `const max = add;`, a rule with `max(m, 3)` was accepted. The call goes to the library's `max`, while a reader of the source would expect a sum.

**Cause.** The mend of [56](356-text-that-misleads.md) refused a constant that is written as a closure at once, and any other when its value was used. But a call never looks at a constant's value.

**Mend.** Every constant with the name of a library function is lowered once, after the program has been taken out, and refused if it is a function. The special case for closures is gone. `const max = 5;` is still accepted.

**Test.** `a_constant_that_is_only_called_cannot_take_the_name_of_a_library_function`, in the language's `errors`. It fails without the mend. The rule that first showed the bug is now refused.

**Cost.** Any other error in such a constant is now reported even if the constant is never used. No program that is still accepted compiles differently.
