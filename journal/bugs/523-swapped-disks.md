# Two workers on each other's disks retired both folders (finding 223)

**How it showed.** An independent tester swapped the folders of one operator's two workers for one start. Both exited with 3, and did so at every start after the mounts were put right.

**Cause.** A folder named its operator and its kind of node, but no seat. It compared its generation with that of its sibling's seat, and took itself for replaced. Had its number been higher by one, it would have taken that seat.

**Mend.** A worker's folder syncs which seat it holds. At another seat that another folder holds, the worker exits with 1 and writes nothing. A folder can still move to a new address, and `bulkhead folder --replaces` frees it for any seat.

**Tests.** `two_workers_that_start_on_each_others_disks_retire_neither` in `lab`, which failed before. `a_workers_folder_takes_a_siblings_seat_only_if_it_is_admitted_for_that` in `folder` has the other numbers, and a move.

In the tester's case both workers now exit with 1, and run once the mounts are right.

**Cost.** The format changes, and a worker syncs once more when it first holds a seat. A folder that had never held one was not tied to any: see [finding 260](560-a-replacement-in-a-siblings-place.md).
