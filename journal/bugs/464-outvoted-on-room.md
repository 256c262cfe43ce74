# Operators that are outvoted on room (finding 164, open)

**How it showed.** In an independent attack on the mends of findings 74 and 146. Two honest operators state disks of 20 MiB, and refuse a capacity for 4 TiB. The other five enact it, and the workers of those two serve it.
Bidders within their quotas could then stop those workers, with all their other deployments.

**Cause.** An operator's room was checked only when it approved, and a motion needs only five approvals.

**Why the vote cannot mend it.** Five must be able to act while two are silent, and they cannot tell those from two honest ones whose refusals are late. If sizes were in the log, one cheater that claimed none could stop every deployment.

**What was tried.** A control node gave its worker no shard whose capacity it would have refused, unless it had served that shard before or was rebuilding. It served the shard once the operator stated more, or the capacity was lowered.
That left open a capacity that is raised later, since saved bids may rest on the receipts of a worker that has served.

**Why it was undone.** An independent tester of the mends for room found three bugs in it.
- With two operators sitting out, [one reboot stopped the deployment](505-one-reboot-beside-two-outvoted-operators.md) until a person acted, though every node was up again.
- A shard was [served after all](504-a-withheld-shard-was-served.md) once a worker's disk had been replaced.
- A lowered capacity had it served at once, though the open rounds kept their quotas ([finding 203](503-a-lowered-capacity.md)).

The first is worse than this bug. It needs only a common fault, where this one needs bidders that fill more than the two operators have.

**What is left to try.** Let a worker take part in every round that it has room for, and sit out only the others. It must go on answering a rebooted peer's request for a report, whichever it does.

**Until then.** Deploy and raise only what all seven approve.

**Tests.** These are expected to fail: `verify/scenarios/164-outvoted-on-room.sh`, and in `control`, `an_outvoted_operator_does_not_serve_a_new_deployment_that_is_beyond_its_room` and
`an_outvoted_operator_does_not_serve_a_capacity_that_is_raised_beyond_its_room`.
