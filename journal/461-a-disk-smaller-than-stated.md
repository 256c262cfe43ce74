# Operators approve quotas for the disk that they state, even if the real one is smaller (finding 161, open)

**How it shows.** This is the first demonstration of [finding 74](374-scratch-fills-the-disk.md), with `disk_mib` left at its default of 4 TiB on disks of 20 MiB. Every worker warns of that at its start.
The quotas are approved all the same, and every worker stops with `No space left` while it clears the round. No bid is lost, but the round waits for larger disks.

**Cause.** A control node approves motions, and knows its workers' disks only from the operator's file, as it does their memory.

**What is left to try.** Have each worker report the size of its disk, and hold the shards' [demands](446-several-deployments.md) against the smaller of that and `disk_mib`. Tidewater's default quotas would then be
refused on most machines, so it needs a price that is nearer to what a round takes.

**Test.** `verify/scenarios/161-a-disk-smaller-than-stated.sh` is expected to fail.
