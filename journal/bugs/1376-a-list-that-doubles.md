# 1376: A list that doubles in each turn took all memory

**Found by** an independent test of the language.

**How it showed.** A round robin over three carriers and 30 loads made `eval` abort for lack of memory.

**Cause.** `skip` and `take` only empty slots, and `concat` keeps them all. The interpreter had no bound. `run` lifts a rule's budget if its parties could exceed it, so it would have given the same rule to workers.

**Mend.** The interpreter counts the values in an auction's lists, and fails past 2²⁶ with the likely cause. `run` first tries a rule that has no bound in the interpreter.

**Passed over.** To refuse the rule in `check` would break it for the few loads with which it works.

**Test.** `a_list_that_doubles_in_each_turn_reaches_neither_the_end_of_memory_nor_a_worker` (cli), which fails with the old binary.
