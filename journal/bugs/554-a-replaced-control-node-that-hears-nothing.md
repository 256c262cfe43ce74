# A replaced control node that heard nothing locked its successor out (finding 254)

**How it showed.** An independent tester replaced a control node's machine by the runbook, and moved that operator's shard. The old machine booted again without its address. Beside two operators that were down, bids were not saved and no result came.

**Cause.** A node hears only on links that its peers dial, so the old one never learnt of its successor, but it could still call. Its standings named no incarnation. Each peer's route flipped between the two workers, and every flip dropped the links.

A developer then found a sibling. Its heartbeats in the log said that the operator does not vote, so the successor counted as absent. Their echoes went to the successor, with another machine's clock in them.

**Mend.** A standing names the sender's latest incarnation in its own ledger, and is ignored if the receiver's ledger has a later one. A heartbeat is ignored if its tip is below that of the voter to which the receiver's link leads.

The other messages were read, not tested. Those of a ceremony and of Simplex name incarnations or epochs. Heads, results, approvals and seeds prove themselves. Answers come only from the process that was asked. An old `Erased` can put an erasure off until the successor's next, and no more.

**Tests.** `a_replaced_machine_that_boots_again_changes_no_route` and `a_replaced_machine_that_boots_again_does_not_make_its_successor_seem_absent` in `control`. Both failed before.

**Cost.** `Standing` has one more field. A node on an old or empty disk has its standings believed only once its ledger has its predecessor's announcement. The old node still runs until it is stopped, and a peer whose own ledger lacks the successor believes it until it has caught up.
