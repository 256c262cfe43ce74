# A refuted disk counted as merely unknown

**How it showed.** An independent check copied backups over the files of four workers, with no reboot, while the fifth that had a saved bid was paused. Each logged
`witness-refutes-disk`. Then they took each other's books for whole, closed the round, and the dearer carrier won. In the simulator, with `grace = true`, three such disks
lost a bid, and one beside two cheaters forked the log. Without it, `status` asked the administrator to vouch for a disk that the node itself knew to be old.

**Cause.** A witness that found a journal missing or different only withdrew its attestations. The node then stood where it stands after a reboot, and had forgotten why.

**Mend.** The witness also notes that it has refuted the disk, which outlasts a kill. A worker then begins as rebuilding in each shard that it has not attested since.
A control node gets no grace and takes no word. It still votes warily: to abstain, as an empty disk does, would stop the log for good after three restores.

**Tests.** `four_backups_that_are_restored_without_a_reboot_lose_no_saved_bid` and `a_disk_that_its_witness_has_refuted_gets_no_grace` in the lab's `old_disks`; the second
name again, and `nor_does_it_ask_for_a_word`, in `unnamed` in `control`.

**Cost.** A refuted disk waits for five peers, even if it is a newer copy that was brought back from another machine. If four or more workers of a shard are refuted at
once, they wait for all seven and for `vouch --lost`.

**An independent attack.** A reboot takes the note with it, and four disks that were restored *and* rebooted outvoted a fifth ([124](424-old-disks-vouched-for-each-other.md)). A refuted disk
could still hand its shard over ([125](425-a-refuted-disk-handed-a-shard-over.md)). By a reading, a kill between the refutation and the recovery, and windows whose journals are compared one after another, are handled rightly.
