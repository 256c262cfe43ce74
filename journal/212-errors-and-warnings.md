# Errors and warnings

## The problem
Types are checked by running the program symbolically, so a function that nothing called was checked only for syntax. One run did report several errors, but a
faulty condition hid both arms of its `if`, a faulty list hid the loop's body, and a faulty argument hid the call's name and closures. A failed assignment to a
variable that began as `None` left its type open, and a later use was blamed for that. A `declassify` whose result was dropped drew no remark.

## Functions that are never called
These options were weighed, and only the last was built, so there are no figures to compare.

| option | why not, or why |
| --- | --- |
| A second checker, with type inference | It would state every rule of the types again, and the two could disagree |
| Check only the functions whose parameters all have types | Most helpers have an untyped parameter, and would not even have their names checked |
| Lower the body with a stand-in for each typed parameter, and no value for the others | Chosen. A variable without a value is what an error leaves already, so one mechanism serves both, and better recovery from errors checks more of these functions |

The program is taken out of the lowerer before these functions are looked at, so they cannot change its hash. They share a twentieth of the program's budget of work.

A stand-in is not quite the most general argument. A real record may have more fields than its declared type, as a bid has `sender`, and a real number may be a
constant, as an array's length must be. Errors that such a call could mend are dropped. The price is that a misspelt field of a record parameter waits for the first call.

A random test holds that a function which some call suits is also accepted uncalled. Its first form was wrong, and failed on `0 + true` in an arm of `if let`: the call passed
a bare `None`, for which that arm is never lowered. It also failed on a faulty label of a list of `()`, which is never read if the list is unfiltered.
Both errors are real, so they are still reported, and the test now passes only arguments that have a type and are not constant.

## Warnings
Pruning already has a graph of what needs what, in which a change of label is needed for its own sake. The warnings ask the same graph with other goals: outputs,
aborts and state. They are computed from the finished core form, on request, so nodes do not pay for them. One place in the source is used if any of its scalars is,
at any call. A warning for each scalar would fire whenever a whole record is endorsed.

The warning for arithmetic that wraps was nearly not built, on the guess that most sums of prices would draw it. The guess was wrong: none of the 28 examples does. The
lowerer's ceilings did not suit it, because they are upper bounds, and so make every counter in a loop look large. A separate pass follows how large a number from a bid
has been seen to get, and stays silent where it does not know. It would rather miss a wrap than be ignored, and [the limits](../docs/limits.md) list what it misses.

With its warnings, `bulkhead check` took 10 to 24 ms for each example, the start of the process included, in a test build on a busy machine.
