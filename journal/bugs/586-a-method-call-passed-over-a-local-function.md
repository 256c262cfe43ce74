# A method call passed over a local function (finding 286)

**How it showed.** An independent tester wrote `fn cheapest(offers, cost) { offers.min_by(|offer| offer.cost()) }` beside a top-level `fn cost`. The closure that was given was ignored, and another carrier won. `check` said nothing.

**Cause.** A method call looks at no variable, so that `let count = xs.count()` hides no method. That also passed over a variable that holds a function, which `cost(offer)` would have called.

**Mend.** The call is refused if any `let` or parameter in scope of that name holds a function, even one that a later variable hides. The error says to write `cost(offer)`.
To call the local function would have been the other mend. It would silently change what an accepted rule computes, and the language server, which resolves names without types, would rename the wrong ones.

**Test.** `a_method_call_does_not_pass_over_a_local_function_of_its_name`, in `crates/compiler/tests/misleading.rs`, fails without the mend. The tester's rule is now refused, and its control gives the right winner.

**Cost.** A rule with such a call must be reworded. Every rule that is still accepted compiles to what it did.
