# 42: A declined motion was enacted many rounds later

**How it showed.** Four administrators approved a schedule, and were told that it was declined, since the window was being sealed. Ten rounds later one cheater added its
approval, and overrode the schedule that they had enacted since. Two cheaters also retired a rule 150 rounds after its three approvers had restarted, although the runbook said
that a restart forgets approvals.

**Cause.** An approval was a signature on the motion alone, and a motion had no end and no place in a sequence. A node that forgot a signature did not take it from the cheaters.

**Mend.** See [the rules](../../docs/protocol/governance.md#motions).
- The serial of a schedule or a limit counts those before it, so only one motion for each place is ever enacted. The other changes can be made only once anyway.
- An approval names its control node's incarnation and a last round, and the ledger counts it only until either has passed.

The last round is in the approval, and not in the motion. Otherwise administrators who act in different rounds would have to agree on it. A command that waits repeats its request,
which renews the approval, so short rounds hurry nobody. An entry carries every approval that its submitter has: with exactly five, a cheater could void it each time by restarting.

Where no round is ever agreed, an approval ends only with a restart or with its place. The administrator is then told that it stands, and never that it is declined.

**Tests.** In `control`: `one_cheater_cannot_enact_a_motion_that_was_declined`, the two `two_cheaters_cannot_enact_a_motion_...`, and
`administrators_that_keep_asking_arrive_at_one_motion_however_many_rounds_apart`. In `protocol`: `ledger::motions::tests`.

**Cost.** The formats of the entry, of `Approvals` and of the administrator's messages change. An entry has up to seven signatures in the place of five, each with about 35 bytes
more. An administrator whose command ended 100 rounds before the fifth approval must give it again. Of two schedules or two limits that are under way together, one is declined.

**An independent attack** found that a separate administrator could be answered from a stale log ([112](412-admin-behind-the-log.md)). By reading alone, it found no way to enact
a declined motion across restarts or replaced nodes, none for two cheaters to hurry the erasure of seeds, and no motion that the log's judge drops for good.
