# A node made its own folder

**How it showed.** In an independent check, five workers started after a power cut before their disks were mounted. Each made a folder under the mount point, and
retired its good one. They vouched for each other, and the round was published without its saved bids.

**Cause.** A node took an empty folder for its operator's word that the disk was new, unless it was given `--no-new-folder`. That empty disks could vouch for each other
is a second cause, and is mended in intake's recovery.

**Mend.** No node makes a folder. On an empty or missing one it writes nothing, and exits with 1. `bulkhead folder` makes them, and `up`, `run`, `demo` and the lab run
that for a folder that does not exist. `--no-new-folder` is still accepted, and has no effect. A folder that has data and no record of itself is called damaged, and
cannot be made anew over that data.

A running node used to make its folder again too, if the disk was detached under it. It now holds the folder open, and stops once the path leads elsewhere.

A folder may still be made under a mount point by mistake, and come to light when the mount fails. One that was made as the runbook says names its number, which the
good folder has taken by then. So its node exits with 3, and retires nobody. `--replaces any` named no number, and [has been removed](423-an-unused-folder-retired-the-good-one.md).

**Tests.** `no_node_starts_on_an_empty_disk_or_writes_to_it` in `folder`, and `verify/scenarios/failed_mount.sh`, which also has a folder under the mount point.

**Cost.** Whoever starts nodes by hand gives one more command for each folder.
