# Two changes that each fit a window were enacted side by side (finding 1464)

**How it showed.** A developer's test, left open by [finding 171](471-a-round-that-overruns-its-window.md). An admission filled a window of 600 s, and a command that had not seen it cut the period to 60 s.

**Cause.** Only the `admin` command checked the time, against what it had read a moment before.

**Mend.** Each control node makes the check before it signs, against its ledger and the motions that it has been handed, as it does for memory and disk. The check has moved to `deployment::side_by_side`.
Any two quorums share an honest node, which takes the two motions one after the other. A change of shards and a registrar's budget now count among the waiting motions too.

The ledger cannot make the check: a forecast uses floating point, and differs between releases. If a motion named the state that it was checked for, each listing would end all motions that wait for other administrators.
`admin` asks for the check with a request of its own, from protocol 13 on, since trials and benchmarks go beyond a window on purpose.

**Cost.** A control node makes a forecast for each such motion of a rule that has a period. If two motions that do not fit together split the operators four to three, neither is enacted until the approvals lapse or a node restarts.

**Test.** `changes_that_are_enacted_side_by_side_keep_a_round_within_its_window` has moved from `cli` to `control`. The old one forged five approvals, and asked the ledger to refuse.
The new one hands the same two changes to seven control nodes, with every split of which comes first.

## Three motions

**How it showed.** Each honest operator was handed two of three admissions that fit in pairs, a cheater approved them all, and all were enacted. Memory and disk were checked in the same way.

**Mend.** The approvals name the state that they were checked for, and the motion does not (rule M8, protocol 13). Each enacted motion moves the clock by which they lapse past their end, so no message and no snapshot has changed.
A control node signs again by itself, for the rounds that were left. It first repeats its checks, unless it had approved the other motion too. So no administrator has to act again.

**Passed over.** If each node approved one motion at a time, a split of four to three would block both, even if they fit together. If listings ended each other's approvals, rounds could no longer be listed side by side. Our first form ended a new rule's approvals too, and the lab's `long_lot` could then not put twelve into one lot.

**Cost.** Changes that are given side by side are enacted one to a block. An approval of a node that is down ends with the next motion. Each motion has every waiting one signed again.

**Tests.** `three_changes_that_are_enacted_side_by_side_keep_a_round_within_its_window` (control) was expected to fail, and now also demands that two are enacted. The ledger's rule has `a_motion_ends_the_approvals_of_those_that_need_room_and_of_no_others`.

## Three rules

**How it showed.** Listings of three rules that fit a worker's disk in pairs were all enacted, with a cheater's help. So were three new rules, and those then got parties, since a worker that is too full already may stay as full.

**Mend.** A listing ends the approvals of other rules' listings, and of its own rule's if it brings a key of state.
New rules still end no approvals of each other's. Instead a rule's first admission, succession or registrar is judged as if the rule were new, and M8 covers that motion.

**Cost.** Different rules' listings are enacted one rule to a block. A checkpoint that forgets a rule's old listings has its waiting ones signed again.

**Tests.** `listings_of_three_rules_that_fit_in_pairs_overfill_no_worker` and `three_new_rules_that_fit_in_pairs_get_no_work_until_one_is_retired` (control).
