# Circuits that stopped every worker

**The problem.** An independent attack found two accepted rules that cleared small rounds and killed all seven workers on a larger one.
A worker that restarts computes the same circuit, so they died again.

**A wide gate of constants.** `x / (if flag { 250 } else { 365 })` has a divisor whose bits are all the flag, its negation or constants. A tree of
gates is planned before it is built. Its first layer was then made of `flag AND NOT flag`, which folds to zero, and the wide gate above had no wire to take its lanes from.
We now evaluate such a gate on the spot. All wide gates are built in that one place.

**A stack overflow.** `Circuit::factors` recursed through ANDs with public wires, and a loop adds one for each bid. Making it a loop would have left the work
quadratic, since it may be asked in every turn. So it gives up after 16. That only forgoes one saved exchange.

**Siblings.** We listed every function in `circuit`, `engine`, `sharing` and `joint` that calls itself. Most go as deep as a logarithm, or as the
nesting that the language limits to 16. Dropping a chain of gates was a loop already. One was unbounded: `longest_by` recursed once for each column of a
comparison whose bits are ready ever sooner, and a tuple can have thousands. A test overflowed on it, and it now keeps its own stack.

**The fuzzers.** Our random programs had missed the panic. So did the first versions of all three new tests, which is why we ran each without the mend.

| test | first version | now, without the mend |
| --- | --- | --- |
| gadgets whose operands repeat a few wires | passed 1,500 cases | failed after 718, 1,173 and 2,561 cases in three runs, once operands were shorter and drew on fewer wires. It runs 8,000 |
| random rules at the prices of four real networks | passed 250 rules | fails at the 753rd. It runs 1,000 |
| the rule itself, in batches of every size | passed | fails |

We guessed that the third missed because its steps in size were too coarse, and then because its workload was empty. Both guesses were wrong. The bad tree
is the cheapest only at the prices of a cold pool, and the test used those of a full one.

A gadget weighs an exchange against its lanes. So the tests get the circuits of a large batch by making the exchange cheaper, and need no large batch.
With the mends 8,000 random rules gave the interpreter's results.
