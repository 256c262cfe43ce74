# Operators that are outvoted on room (finding 164, open in part)

**How it showed.** In an independent attack on the mends of findings 74 and 146. Two honest operators state disks of 20 MiB, and refuse a capacity for 4 TiB. The other five enact it, and the workers of those two serve it.
Bidders within their quotas could then stop those workers, with all their other deployments.

**Cause.** An operator's room was checked only when it approved, and a motion needs only five approvals.

**Why the vote cannot mend it.** Five must be able to act while two are silent, and they cannot tell those from two honest ones whose refusals are late. If sizes were in the log, one cheater that claimed none could stop every deployment.

**What is mended.** A control node gives its worker no shard whose capacity it would have refused, unless it has served that shard before or is rebuilding. It logs `shard-withheld` with the reason,
`status` shows the shard as not served, and the worker is not ready. The shard is served once the operator states more, the capacity is lowered, or the deployment has ended.

**Tests.** `verify/scenarios/164-outvoted-on-room.sh`. In `control`, `an_outvoted_operator_takes_a_new_deployment_only_once_it_has_the_room` and `an_operator_that_states_less_than_before_keeps_the_shards_that_it_has_served`.

**Cost.** For that deployment, such an operator is as good as down, even in usual rounds that it could have held. With two of them, one more fault stops the deployment until one of them makes room. That shows before any bid is made.

**What is open.** Five can still raise the capacity of a shard that is being served, or fill several deployments that each fit alone, beyond the room of the other two. Those go on serving, since saved bids may rest on their
receipts: to drop the shard would let two cheaters hold those bids' results back for certain, where now that also takes full quotas.

**What is left to try.** Let a worker finish the rounds that it has room for, and sit out only the later ones.

**Test.** `an_outvoted_operator_does_not_serve_a_capacity_that_is_raised_beyond_its_room` in `control` is expected to fail.
