# A replacement folder took a sibling's seat at its first start (finding 260)

**How it showed.** An independent tester of [the mend of 223](523-swapped-disks.md) replaced one worker's disk, and swapped the two workers' mounts at the next start. The new folder took the sibling's seat, which retired the good folder.
With the mounts put right, neither worker started.

**Cause.** A folder named a seat only once it had held one, though `bulkhead folder --index N` knows the address.

**Mend.** That command writes the seat into the folder.

**Test.** `a_replacement_that_first_starts_in_a_siblings_place_does_not_take_that_seat` in `folder`, which fails if the seat is not written. In the tester's case both workers now exit with 1, and run once the mounts are right.

**Cost.** A folder that is to take over at another address than it was made for needs `bulkhead folder --replaces` again. The format is unchanged.
