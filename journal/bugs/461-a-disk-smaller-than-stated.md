# Operators approved quotas for the disk that they stated, even if the real one was smaller (finding 161)

**How it showed.** Its developer ran the first demonstration of [finding 74](374-scratch-fills-the-disk.md) again, with `disk_mib` left at its default of 4 TiB on disks of 20 MiB. Every worker warned of that at its start.
The quotas were approved all the same, and every worker stopped with `No space left` while it cleared the round. No bid was lost, but the round waited for larger disks.

**Cause.** A control node approves motions, and knows its workers' disks only from the operator's file. Nothing held that file to the truth.

**Mend.** `bulkhead folder` makes no folder for a worker on a disk that has less than `disk_mib` free, and no worker starts without a folder. Workers that share a file system have equal parts of it (`cli::disk_room`).
The folder notes the file system and the figure that passed. If either changes, the worker starts only if the disk's whole size is enough.

A disk that has passed is never refused again for the same figure, since it may hold saved bids. So neither records nor other files can keep a worker down, even on a file system that shrinks as its pool fills.

**What it does not cover.** In a trial, all the workers share one small disk, and the price is often a hundred times what a round takes. So `run`, `up` and `demo` write `check_disk = false`. So does `configure`, with a note,
if it makes the keys itself or if all the hosts are loopback. Such a cluster can still fill its disk. Nor is the room reserved: the operator must keep it free of records and other files, and is warned at each start if it has not.

**Tests.** `verify/scenarios/161-no-worker-on-a-smaller-disk.sh`. The first demonstration, `161-a-disk-smaller-than-stated.sh`, runs on loopback, so it now turns `check_disk` on.

**Still open.** `verify/scenarios/161-a-trial-on-a-smaller-disk.sh` is expected to fail. No mend was tried, since with the check a trial would need 4 TiB for each worker, or far smaller quotas.

**Cost.** An operator with less than 4 TiB must state its disk before its first start. The operator's file has a new key.
