# `grace = true` could lose a saved bid

**Found by** a reading of the threat model against the promises. [Finding 36](336-the-grace-period-trusted-an-old-disk.md) had only turned the setting off by default.

**How it showed.** On real processes of 8ac24a05, three operators came back on backups while the other two signers of a bid were paused. After five seconds they trusted their disks, and a dearer bid won.

**Cause.** A timer decided that a disk was current. [No rule can tell](../1226-arguments-beside-the-rules.md#no-rule-goes-on-by-itself-after-every-power-cut) that case from a power cut, so the setting cannot be made safe.

**Mend.** The mechanism is gone from the control node and the intake, and so is `configure --grace`. Every earlier `configure` wrote the key, so it is still read, and `true` gets a warning that says to delete it.
To refuse such a file would have stopped a node in the middle of an upgrade, for no gain in safety.

**Cost.** An operator that had it on now waits as all others do: after a reboot, for five peers that have caught up, for all seven, or for `bulkhead vouch`.
In the simulator, seven that come back from a power cut have the next round's result after 9.85 s. With the setting that was under 9.5 s.

**Tests.** `nor_does_one_whose_operators_file_still_has_grace_on` in `control` sees the log fork with the planted bug `grace-trusts-disk`. `nor_do_they_if_the_operators_files_still_have_grace_on` in the lab covers the workers.

Tests that used the setting to get a rebooted node going now have an administrator who vouches when asked, and so do the simulator's seeds that drew it.
Five operators then took 15.4 s after a power cut, where the test allows 14.5 s. So a worker now asks for the word a second earlier.
The same test's time for seven is half a second later than it was, since they now vote warily and need nobody. Two tests of how `status` shows a use of the setting went with it.
