# An approval cannot be taken back while its node is cut off (finding 1423, no mend exists)

**How it showed.** The documents admitted it. While three honest approvals stand, two cheaters choose whether and when the motion is enacted.

**Why it is not mended.** This is [finding 293](593-a-restart-that-nobody-heard-of.md). The peers hold the signature, and a node that is cut off looks the same to them whether or not it has restarted.

**A second, independent reading** agrees. Enacting could ask each signer once more, but that answer can be held back in the same way. Five administrators did approve, so P49 holds.

**No mend exists.** Take two runs in which a node signs and is then cut off, and restarts in only one. The others see the same messages in both. In the run without a restart they must enact, since five have approved and only one is away. So they enact in the other too.

**The best that can be done** is a retraction that any peer takes. There is one already: a replacement of the control node, from any machine that reaches the others. [The threat model](../../docs/threat-model.md#an-approval-cannot-be-taken-back-while-its-node-is-cut-off) says so.

**Test.** `a_restart_takes_an_approval_back_even_while_the_node_is_cut_off` (control) is expected to fail.
