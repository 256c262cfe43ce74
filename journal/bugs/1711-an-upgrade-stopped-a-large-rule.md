# 1711: The mend of 1304 stopped a large deployed rule

**Found by** an independent test of the mends.

**How it showed.** After a rolling upgrade, a rule of over 640 KiB stalled with a saved bid, and the raised protocol barred the way back.

**Cause.** Such a rule is not in the log, and is compiled again at each start. Exact sums made another program of it. A new refusal would have stopped one likewise.

**Mend.** `compiler::reproduce` also compiles as 8ac24a05 did, and the logged hash picks the program. That keeps an old meaning in the compiler, for deployed rules alone.

**Test.** `released` (deployment) pins hashes that 8ac24a05 gave. `a_large_rule_runs_as_an_earlier_compiler_made_it` shows that the former way to load fails, and the new one passes.
