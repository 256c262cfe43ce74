# With two outvoted operators, one reboot needed a person (finding 205)

**How it showed.** An independent tester of the mends for room had two operators outvoted on room, saved a bid, and rebooted a third operator's machine. With all 14 nodes up and no disk lost, the bid got no result.

**Cause.** The partial mend of [finding 164](464-outvoted-on-room.md) kept the shard from those two operators' workers, so they gave no reports on it. A rebooted worker needs the reports of five peers, and only four served. It waited for `bulkhead vouch`.

**Mend.** That mend is undone. Every operator serves every deployment that the log has enacted.

**Cost.** Finding 164 is open as a whole again.

**Test.** `verify/scenarios/205-one-reboot.sh`.
