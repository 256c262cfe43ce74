# An output from before its recipient's admission was lost (finding 122)

## How it showed
A rule addressed a private output to a party that was not admitted yet. The party was admitted later, and asked only after that round's seeds had been erased. It got the
public results, and an error for its own output.

## The cause
Output keys are [agreed with a party's identity key](351-an-award-lost-with-the-folder.md). No key of this party was known when the output was made, so it was under the party's pad keys.
Those also cover its bids, and so must be erased.

## The mend
Such an output now has *early output keys*, which mask nothing else and which the operators can derive for good. Each seed has a second, lasting part. The first ceremony draws it, and each later one
copies it into the same holders' new seed. The commitment binds both parts. So it is stored, fed to workers, lent to a peer that has lost its disk, and checked, all by the code that does so for seeds.
A party asks for the keys once, and takes each when three holders agree.

No output can be unreadable now. `readable_results`, `is_unreadable`, and the `error` in a line of results are gone, with the test of that error.

| what lost | why |
| --- | --- |
| Hand the keys over at the admission | The admission too can come after the erasure |
| Keep a derived seed of every epoch | It grows for ever, and needs its own commitments and recovery |
| Give no output to a party that is not admitted | It changes what rules compute |

## What it cost
Whoever gets three operators' seeds, of any epoch, reads every output that was made before its recipient's admission. No mend avoids that: five operators can admit a key of their choice at any time.
Bids, and outputs to admitted parties, are closed by the erasure as before.
A seed has 64 bytes in place of 32, on disk and in messages, and there is a new request. A control node that has lost its disk joins a ceremony only once it has the present seeds back.

## The tests
In `crates/client/tests/bidder/away.rs`, `a_party_reads_an_output_from_before_its_admission_after_the_erasure` and
`also_if_it_is_admitted_only_after_two_erasures_and_the_loss_of_every_control_disk` fail without the mend. `two_liars_that_answer_first_do_not_spoil_such_an_output` guards the fetching.
In `mpc-core`, `the_lasting_part_of_a_seed_changes_its_commitment_and_no_pad_key` shows that what is kept gives no key to a bid.

## An independent attack
It found nothing. Two operators were away while [the other five renewed the seeds](445-one-operator-stopped-the-renewal.md) twice, and one of them lost its control node's disk. After an erasure, a party read its output with
those two among only five that answered (`also_from_operators_that_were_away_for_two_renewals`). By a reading, the lasting part feeds only the commitment and the early output keys, and each seed has an honest maker in any ceremony, so cheaters cannot change it.
