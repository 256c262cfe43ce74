# A worker's folder that was admitted again did not count as old (finding 194)

**How it showed.** An independent tester of the mends for disks restored three workers' backups after a reboot, and said so with `bulkhead folder --replaces`. With `grace = true` they trusted those disks after 5 s,
a saved bid was lost, and a dearer carrier won. Under the default policy they offered `bulkhead vouch`, which a disk that is known to be old never should.

**Cause.** The command only gave the folder a new id. A control node notices that. A worker goes by its history of each shard, which still looked whole.

**Mend.** The command first makes the disk forget those histories, as damage does. Its sheets and records stay. The lab admits a folder in the same way.

**Test.** `verify/scenarios/194-readmitted-as-an-old-disk.sh`.

**Cost.** Such a worker always rebuilds from five peers. The folder keeps a small copy of each history, named `damaged-mark-…`.
