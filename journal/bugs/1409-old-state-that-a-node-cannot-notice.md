# A node goes on from old state that it cannot notice (a known limit)

**Found by** a reading of the threat model against the promises.

**How it shows.** An operator is restored from a backup, and its administrator vouches for the disk. Beside two cheaters, and while the two honest operators that know better are cut off, the log forks.
The simulator shows that. A resumed snapshot of a machine's memory, or a clone of a running machine, is the same case without the command. We did not stage those two.

**Cause.** The node has forgotten a vote, and all that it can consult says that it has not.

**Why no rule mends it.** Take operators A to G, and two runs.

1. Nobody cheats. F and G are down. C was paused, or has rebooted on its true disk and been vouched for. A to E must go on, since five sound operators can talk.
2. A and B cheat. With C, F and G they made a block final, unseen by D and E. Then C went back to its earlier state, and F and G are slow. A and B act as if none of that had happened.

C, D and E have the same memory, disks, witnesses and messages in both runs. So if they go on in the first, they fork the log in the second.

| what we considered | why it fails |
| --- | --- |
| Remove `vouch` | The first run then stops for good after a reboot. A snapshot of memory still gets through |
| Treat a jump of the clock as a reboot | A pause has the same jump, so each pause with two away would need a person. A snapshot can bring its clock back too |
| Refuse the word if peers have seen more | Nodes do that already. In the second run no peer in reach admits to it |
| A counter that cannot go back, in a TPM or at a third party | That would tell the runs apart. Bulkhead assumes no such device, and a virtual one is in the snapshot |

So such an operator is a third fault.

**Test.** `a_false_word_for_an_old_disk_beside_two_cheaters_does_not_fork_the_log` in `control` is expected to fail.

[A second reading](../1261-a-review-of-the-bug-rounds-tests.md#three-arguments) found that for a false `vouch` this shows a trade, and not that no mend exists. A hypervisor's generation ID has not been tried.

It is now in [the threat model](../../docs/threat-model.md#a-disk-may-be-an-old-copy). To treat a new generation ID as a reboot would not help a false `vouch`. For a snapshot, the node would have to read the ID before each vote and receipt, and we have no hypervisor to try that on.
