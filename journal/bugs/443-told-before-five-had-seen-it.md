# 143: An administrator was told of a change that the next one could not see

**How it showed.** In the simulator a motion became final at two honest operators, and the other three missed the votes. The administrator of the first was told that it was done.
Afterwards the administrator of a laggard caught up, with the help of two cheaters who understated their heights, and read a log without the change. So it could be told that the old schedule is in force.

**Cause.** The mend of [112](412-admin-behind-the-log.md) finds every change that five operators have seen. But a separate administrator reported a change as soon as its own node had it.

**Mend.** `CatchUp` is answered only once five operators also have all that this node had when it was asked, and every command but `close` asks again before it reports.
That is the write-back of an atomic register. It covers "has this schedule already" too.

**Test.** `a_change_that_one_administrator_was_told_of_is_in_the_log_that_the_next_one_reads` in `lab/tests/log`.

**Cost.** One more round trip between operators for each command of a separate administrator, or 250 ms more if a peer is a block behind. No message has changed.
