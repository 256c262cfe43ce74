# A backup from the first ceremony loses its admission (finding 275, open)

**How it shows.** A developer ran unused seeds in the simulator. In seed 9500115, at 2e7940f4, a control node whose folder had been replaced was put back on a backup from before the cluster was founded, and that was admitted anew.
It exited with 3, as a folder that has been replaced. Nothing was lost.

**Cause.** By the log and a reading, the node ends the first ceremony again, and a node that has taken part in it makes its folder the founder's, which is number 1. That overwrites the admission.

**Until it is mended.** Run `bulkhead folder --replaces` once more, as the error says. That has not been tried.

**What is left to try.** No mend has been built. The admission cannot simply stay: a folder that was replaced during the ceremony must become the founder's, or too few could vote. The folder could keep both, and fall back on the admission if the log names a later holder.

**Test.** `a_backup_from_the_first_ceremony_keeps_its_admission`, in `folder`, is expected to fail.
