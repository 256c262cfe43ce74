# 1446: Which power cuts must wait for a person (open)

**Found by** independent checks: findings [120](420-five-back-wait-for-a-person.md) and [309](609-one-cheater-after-a-power-cut.md). [Entry 1226](../1226-arguments-beside-the-rules.md#no-rule-goes-on-by-itself-after-every-power-cut) argues that no rule can do better. This is a check of that argument, by somebody who had not written it.

## It holds, and rule W4 waits no more often than it must

A saved sheet has five signers. It is hidden if each of them is silent, cheats, or has rebooted onto a backup. Those who answer then see just what they would see if it had never been sent.
`verify/models/tests/power_cut.rs` tries every set of rebooted and silent operators, with every such past. A hidden sheet that waiting would find is possible exactly when W4 waits.

| case | the least that hides a sheet |
| --- | --- |
| five are back | three backups, or one and two cheaters |
| six are back | four backups, or two and two cheaters |
| seven are back, and one keeps its answer to itself | as for six, since it could be honest and slow |
| one reboots while two are away | one backup and two cheaters, and nothing less |

The entry gives the wrong reason for the last case. The four that run on cannot be on backups, so it takes the two cheaters. The conclusion stands.

Each of these pasts has more than two faults. So the argument rests on P2 and P14, which set no bound on old disks, and shows that P39 cannot hold beside them. A release that went on [lost a saved bid](1408-a-setting-could-lose-a-saved-bid.md).
The model restates the worker's rule, and does not run its code. For the log we only argued that a certificate's five votes are like a sheet's five receipts.

## What it does not cover

It assumes that a reboot leaves nothing but the disk, and that the missing operator could be honest. None of the following was built. Each needs new rules for both the log and the workers, and none helps after a real power cut with a silent operator.

| case | what could be done |
| --- | --- |
| One machine of an operator reboots, and another runs on | A spare does this for a worker. A control node could likewise mirror each vote to a worker, at one more hop for each |
| A reboot is announced | The node could leave a hash of its disk with four peers. It would have to give up its witness, so a stop that is followed by no reboot could then wait |
| The missing operator is known to cheat, by the log or by a forged sheet | Its book could count as empty. A cheater that keeps silent gains the same, and a blamed operator may have been repaired |
| The machine has a counter that no backup takes back | It could stand in for the witness |

**Test.** `verify/scenarios/120-five-back-from-a-power-cut.sh` is still expected to fail.
