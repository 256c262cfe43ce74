# 1852: A refounding used up the spares

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** Operators that had lost their disks had no spare after the refounding, for good.

**Cause.** `refound finish` dealt the shards that had no home to all workers in turn. A control node frees a worker only if that has a single shard.

**Mend.** It leaves out as many workers as `spares` says, and first those that had no shard before.

**Test.** `an_operator_with_new_disks_keeps_its_spare` (cli).
