# An award had no contacts if `awarded` was a flag (partly open)

**Found by** an independent test of secrecy and access.

**How it showed.** A rule told the operators the winner, and output `awarded` as a `bool`. Neither side got the other's contact.

**Cause.** A result keeps its winner only if `awarded` itself is the party.

**Mend.** For a run that the record says was awarded, `records::winners` reads that stage's output `winner` if it is public. If it is private, is sent to the party that it names, and nobody but that party and the poster gets an output in the stage, the winner is the other recipient. No result changes, so it holds for rules that are deployed.

**Open.** There is still no contact in three cases:

- `awarded` is a flag, `winner` is private, and others get outputs in that stage too. The record then has only ciphertexts, and the operators' plaintext is gone.
- `winner` is output a stage before `awarded`. The agent stores the award at the first of those, when the operators must not give a contact yet, and never changes a stored award.
- The administrators have listed the auction, and `awarded` is a flag. The record keeps that flag only for loads.

The first and the last need the engine to put the winner into the result. That code is under the circuits' hash, and results must not depend on the circuits, so it takes both a new hash and a rule by round. It was not tried. A rule avoids the first and the last by `output awarded to operators = winner`.

**Test.** `an_award_has_the_contact_although_awarded_is_only_a_flag` in `client`. `it_has_the_contact_too_if_every_bidder_gets_an_output_beside_that_flag` is expected to fail.
