# A restart was said to take an approval back at once (finding 293, open)

**How it showed.** An independent tester suspected it, and a developer showed it in the simulator. Four operators approved a motion. One of them was cut off and restarted, as the runbook said to do to take an approval back.
A fifth approved, and the motion was enacted.

**Cause.** The runbook and two messages of `admin` said more than [the protocol](../../docs/protocol/governance.md#motions) does. An approval ends when the log records its signer's next incarnation.

**No mend is possible:** the peers hold the signature, and to them a node that is cut off looks the same whether or not it has restarted. The runbook now names the line that the node logs
once its approvals have ended.

No answer of a node was false. Until the log has its incarnation it neither refuses nor declines (M1), so a motion that was reported as declined cannot be enacted in this way.

**Test.** `a_restarted_node_neither_declines_nor_says_ready_while_its_old_approval_stands` and `one_that_says_ready_has_taken_its_approval_back` (control). No behaviour changed, so both passed from the start.
`a_restart_takes_an_approval_back_even_while_the_node_is_cut_off` is expected to fail.

**A related lead was ruled out.** Without `--round`, administrators who give the same `schedule` before and after a close approve two motions, for different rounds. If five enact the later one, the earlier
administrators are told "declined". That is true of what they asked for, and it is final: `administrators_who_give_one_time_across_a_close_are_each_told_the_fate_of_their_own_schedule` (control).
The runbook now says so.
