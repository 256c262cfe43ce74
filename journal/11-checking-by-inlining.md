# Type checking by running the program symbolically

## The problem

Functions must be generic over labels, the library must be generic over types, and the core form must be fully inlined.
The usual route is type inference with schemes, then monomorphisation, then inlining: three passes and two more trees.

## The choice

One pass does all three. It evaluates the program with core variables in place of numbers. A call runs the callee's body
on the actual arguments, as Zig's `comptime` and C++ templates do. Inference with schemes was not built, so this is a
judgement and not a comparison. What it costs:

- A function that is never called is checked only for syntax.
- An error inside `std.bh` would mean nothing to an author, so it is reported at the author's innermost call.
- Types flow only forwards. `let x: u8 = if c { 1 } else { 0 }` must still work, so a choice among literals keeps its range
  and takes any type that holds it. Giving it the narrowest type at once would be simpler, but then
  `(if c { 1 } else { 0 }) + 1` would wrap in one bit.

## Loops are found by trial

What a loop carries, and at what type, is not known until its body has been lowered: `let mut best = None` has no type yet.
So the body is lowered with nothing carried, then again with whatever changed, until nothing more does. This is done for
each column, so a record field that the loop never touches keeps its variable and with it its label. A reduction does the
mirror image: columns that start as one variable (a price that is both the key and a field) are assumed to stay equal, and
are parted only if the body parts them. Otherwise `min_by(|q| q.price)` would select the price twice at each node.

Nested loops make the trials exponential, as inlining is already. So all work is counted against one budget, and
`every_way_of_blowing_up_meets_a_limit` holds 24 attacks to an error message, on a 1 MiB stack. One of them shaped the
parser: `a + b + c + ...` is parsed by a loop, so counting recursion misses it, and yet it builds a tree as deep as it is long.
Chains within parentheses within chains multiply. The parser therefore measures the depth of the tree, not of itself.

## How we know that it is right

- Random imperative programs (branches, nested loops, indexed writes, pushes, filters) are compared with a direct evaluator
  that takes real branches.
- Damaged examples and random ill-typed expressions must give an error, or a core program that passes a separate check of
  scopes and types and then runs.
- Once, with `PROPTEST_CASES=12000`, nothing failed.
  These tests have not found a bug in lowering so far, which says less than it would if they had.
- The four rules agreed with `acceptance/oracle.py` at the first run, on 800 auctions each with equivocators.
- `bulkhead eval` takes 2.5 s for a burst round of 1.9 million offers, reading the CSV included, on a busy shared machine.

One change came from the checker's side. Dead code is pruned before labels are checked, so a loop over a secret bound was
accepted as long as nothing used it. That leaks nothing, but an author should hear of it when writing it and not later, so
ranges and groupings are now kept even when unused.
