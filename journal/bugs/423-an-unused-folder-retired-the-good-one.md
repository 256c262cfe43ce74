# An unused folder retired the good one (finding 123)

**How it showed.** An operator made a folder with `bulkhead folder --replaces any` under a mount point by mistake, then mounted the disk and made another. When the mount later failed,
the worker started on the unused folder, and took the seat. The good folder was retired, with all that it had.

**Cause.** Such a folder named no number, so it was a standing order to replace whichever folder held the seat, at any later time.

**Mend.** `--replaces` takes only a number. An unused folder then names one that the good folder has taken, and its node exits with 3. The fault scripts count their replacements.

`up`, `run`, `demo` and the lab still make a folder that names no number where a node has none, and start the node on it in the same step. They now do that themselves, and not through the command.

**Test.** `verify/scenarios/123-an-unused-folder.sh`.

**Cost.** An operator must look the number up in `status`. If it names too low a one, its node's message has the right one.

It was found by a developer, by reading the mend of finding 35.
