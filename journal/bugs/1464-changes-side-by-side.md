# Two changes that each fit a window were enacted side by side (finding 1464)

**How it showed.** A developer's test, left open by [finding 171](471-a-round-that-overruns-its-window.md). An admission filled a window of 600 s, and a command that had not seen it cut the period to 60 s.

**Cause.** Only the `admin` command checked the time, against what it had read a moment before.

**Mend.** Each control node makes the check before it signs, against its ledger and the motions that it has been handed, as it does for memory and disk. The check has moved to `deployment::side_by_side`.
Any two quorums share an honest node, which takes the two motions one after the other. A change of shards and a registrar's budget now count among the waiting motions too.

The ledger cannot make the check: a forecast uses floating point, and differs between releases. If a motion named the state that it was checked for, each listing would end all motions that wait for other administrators.
`admin` asks for the check with a request of its own, from protocol 13 on, since trials and benchmarks go beyond a window on purpose.

**Cost.** A control node makes a forecast for each such motion of a rule that has a period. If two motions that do not fit together split the operators four to three, neither is enacted until the approvals lapse or a node restarts.

**What it does not cover.** Three or more motions that fit in pairs, if separate administrators approve them and no honest operator is handed all of them before they are enacted.

**Test.** `changes_that_are_enacted_side_by_side_keep_a_round_within_its_window` has moved from `cli` to `control`. The old one forged five approvals, and asked the ledger to refuse.
The new one hands the same two changes to seven control nodes, with every split of which comes first.

**Still open.** No mend has been tried for three motions. `three_changes_that_are_enacted_side_by_side_keep_a_round_within_its_window`, in `control`, is expected to fail.
Each honest operator is handed two of three admissions, a cheater approves them all, and all are enacted.
