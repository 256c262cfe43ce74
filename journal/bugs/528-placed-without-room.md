# Shards were placed on a worker without room, though a layout would have fitted (finding 228)

**How it showed.** [Journal 510](510-no-room-beside-a-lost-worker.md) suspected it, and a developer showed it with two workers that have room for 4. Forgotten shards of 2, 2 and 4 were placed as 6 and 2. Its sibling needed no fault:
a new shard of 2 went to the worker with one shard of 4, and not to the one with two shards of 1.

**Cause.** Forgotten shards were placed in the order of their numbers. New shards went by the count of shards alone.

**Mend.** A new shard goes to a worker that has room, if there is one. Forgotten shards are placed largest first. Since [218](518-a-backup-that-looks-current.md), a home is forgotten only if no worker that calls has a copy of it.

**What it does not cover.** Largest first is not a full search, and can miss a tight layout.

**Cost.** None.

**Tests.** `small_forgotten_shards_leave_room_for_a_large_one` and `a_new_shard_goes_to_a_worker_that_has_room_though_that_has_more_shards` in `control`. Both failed before.
