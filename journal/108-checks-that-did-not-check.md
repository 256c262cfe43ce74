# Checks that did not check

**The problem.** An independent check took seven old mends out again, one at a time, and ran the seed test that was named for each.
Six still passed. [We knew](71-what-the-simulator-found.md) that a seed drifts off its bug whenever timing changes, and had left the names as they
were, so `a_move_is_not_a_lost_disk` read like a guard. Also, CI never ran [the planted bugs](89-planted-bugs.md): a patch could go stale, or its
test go blunt, and nobody would know.

**The seeds.** Two ways were open.
- *Make each test prove that it reached its path.* It would then fail at the next change of timing, with the system right, and the only cure
  would be to hunt for a new seed. We never change a seed to make a test pass.
- *Say what they are.* Every seed still runs, as strictly as before. Each test is now named for its seeds, and its comment names the staged
  test that guards the mend, where we know of one.

We took the second, for all thirteen such tests and not only the six, since the others drift too. Five have no staged test named: three were the
simulation's own mistakes, and two (seeds 26 and 266) were real bugs. [Those two have one now](155-generations-of-folders.md#two-old-seeds).

**The planted bugs.** CI now begins by checking that every patch applies, which takes under a second. It ends by planting bugs for five minutes.
All 28 took 12 minutes one after another, so `checks/bugs.py` now works in one copy of the tree for every eight cores. Each copy starts from the
libraries that are already built, and bugs that share a check share its unharmed run. Three bugs in two new copies took 50 s on a busy machine.
How many fit in five minutes has not been measured.

A fixed list of cheap bugs would have been simpler, but the dear ones, in whole clusters, would never have run. So the order turns with the commit's
hash, and the script names those that it had no time for. Running out of time is not a failure, since no test of ours depends on speed. A bug that
gets through is one.
