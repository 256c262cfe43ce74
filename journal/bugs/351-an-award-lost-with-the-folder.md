# A winner that had its key but not its folder lost its award

**How it showed.** A party lost its folder, and came for its result after the seeds of that round were erased. It got `Expired`. Nobody had cheated, and no operator had failed.

**Cause.** A private output was under the party's pad keys, which come from the seeds alone. They were wrapped into the results only for a recipient without a sheet, since a bidder was taken to have them on its disk.

**Options.**

| | why not |
| --- | --- |
| Wrap separate output keys for every recipient | 1,344 bytes for each recipient in each window, opened in one more exchange after the close |
| A bidder puts its output keys, encrypted to itself, into its sheets | 336 bytes more in each sheet. Recipients without a sheet still need wrapped keys, so there would be two mechanisms |
| Keep a seed for outputs for good | Three operators that are broken into years later would give away every award |

**Mend.** Outputs have keys of their own, which each seed agrees with the party's identity key by HPKE. All parties share one encapsulated key for each seed, and that key is now the seed's commitment.
The log already keeps the commitments for good, and all seven operators sign them after the holders have checked them. A client asks for an epoch's 21, believes three equal replies, and derives its keys.
Nothing is sent or stored for a party, so there is nothing that a cheating bidder or two operators could spoil. Wrapped keys are gone from the results, with the exchange that opened them. bcf2bd5 still has them.

A rule can address an output to a party that is not admitted when the window is agreed. No key of that party's is known then, so that output has
[keys of another kind](422-an-output-from-before-the-admission.md).

**Tests.** `a_party_that_has_only_its_key_reads_its_awards_after_the_erasure` and the rest of `lab`'s `output_keys`, and `a_winner_that_has_lost_its_folder_too_still_reads_its_award` in `client`.
Three tests that expected `Expired` now expect the award.

**Cost.** A worker takes 30 multiplications on the curve for each admitted party, once in each epoch. It does that in the background when the epoch's first window opens, so the usual close waits for no public-key work.
After a restart, a window that is agreed already waits for the keys of its own recipients. The worker keeps about 300 bytes for each party.
A client makes one more request and derives 21 keys in each epoch, while it waits for the close. A round with a recipient that has no sheet now takes one exchange less.
The commitments, the results, `Welcome` and the pads on outputs have a new format. The secrecy of every private output now rests on X25519, and a stolen identity key opens that party's outputs for good.

**An independent attack** found no leak and no way to stop a round. By reading: no key of small order can be decoded, a party is never admitted twice, revoking it changes neither its key nor `since`, and a commitment binds its seed.
By tests: one identity, or its negative, has other keys as another party and in another deployment, epoch or cluster. A party that is admitted as the window closes, or while it is computed, reads its output.
No test had noticed a worker that goes by later admissions. Now `an_admission_while_a_window_is_computed_does_not_change_its_pads` does, and that is the planted bug `pads-by-later-admissions`.
