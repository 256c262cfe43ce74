# Five operators can overfill the other two (finding 1447, open)

**How it showed.** It is [finding 164](464-outvoted-on-room.md), from an independent test. That entry has the cause.

**Why it is still open.** No new mend was built. The two tests in `control` ask that the outvoted workers get no shard at all. That mend was [undone](505-one-reboot-beside-two-outvoted-operators.md), because a rebooted peer then lacks its five reports.
A worker would have to sit out single rounds, in intake and in clearing, and still report on them. That changes the rules of recovery, and needs a model first. The tests would have to change with it.

**Tests.** `an_outvoted_operator_does_not_serve_*` in `control`, and `verify/scenarios/164-outvoted-on-room.sh`, are expected to fail.
