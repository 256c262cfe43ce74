# A backup from the first ceremony lost its admission (finding 275)

**How it showed.** A developer ran unused seeds in the simulator. In seed 9500115, at 2e7940f4, a control node whose folder had been replaced was put back on a backup from before the cluster was founded, and that was admitted anew.
It exited with 3, as a folder that has been replaced. Nothing was lost.

**Cause.** The backup had signed the genesis, so its node ended the first ceremony again. A node that had taken part in it always made its folder the founder's, which is number 1. That overwrote the admission.

**Mend.** With each outcome that it signs, a node saves the id that its folder has. The folder becomes the founder's only if it still has that id. One that has been admitted since keeps its admission, and claims its seat like any old disk.
A folder that is replaced or admitted again while the ceremony waits signs afterwards, and so still becomes the founder's.

It was not chosen to keep both identities and fall back on the admission: a founder's folder could then take the seat back from its own successor.

**Cost.** The vault's format has one more field. If three operators admit their folders again between signing and the ceremony's end, they count as three old disks, and the cluster must be founded anew. No bid exists by then.

**Tests.** In `control`, `a_backup_from_the_first_ceremony_keeps_its_admission` fails without the mend. It has seven nodes, and replaces the test of that name in `folder`, which called `become_founder` itself.
`folders_that_are_admitted_again_before_they_sign_become_the_founders` passes with and without it. Seed 9500115 passes, but it had come to do so without the mend too.
