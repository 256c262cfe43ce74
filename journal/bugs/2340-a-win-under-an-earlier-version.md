# After the migration, a folder that has moved on misses a win under the earlier version

**Found by** an independent test of the migration.

**How it shows.** In format 12 a carrier saves a bid under `lane`, and accepts the successor `lane-2`. The cluster is migrated, and the bid wins. The shipper has the award, and the carrier's list never does.

**Cause.** An agent of format 12 attended both versions. They are separate markets now, and a folder attends only the one that it has accepted.

**First mend.** A plan was refused while a retired version had rounds left. That missed a version that was not retired, a round that ended while the agent was off, and folders without a list of references.

**Mend.** The genesis names the markets that were versions of one rule, and an agent reads each until it ends. It also finds the reference of each award from before the migration in the party's own sheets,
so a new folder knows them too. The plan refuses nothing now. [2261](../2261-a-rules-other-versions.md) has the options.

**Found on the way.** A load that was live in the version that its folder had left vanished from the list. It is now a draft, and ends as cancelled if the old agent was cancelling it.

**Tests.** `formats::versions` (cli), on folders that 4760f03e wrote. The planted bugs `other-versions-unread`, `earlier-award-has-no-reference` and `posted-while-running-elsewhere` each fail it.
