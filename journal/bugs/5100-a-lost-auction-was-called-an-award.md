# The proof of a lost auction was called an award

**Found by** an independent test of the carrier's screens.

**How it showed.** A carrier that had lost a load, withdrawn from it or dropped it pressed *Result*. The file was named `award-round-…`, and `verify` printed "The proof is sound" and "kind award" with the carrier's name.

**Cause.** The verifier named the claim's type, which is any result of one stage, and never looked at the outputs.

**Mend.** `kind` is `award` only if the output `winner` names the party, or names the winner of the party's own auction, in a stage that no `awarded` follows. Any other proof is a `result`, with a `caution` that says why. The page and the API name such a download `result-round-…`.

The agent's own test for an award was not reused. It also counts any private output that is not zero, which suits a list and would have a court read "award" over a loser's rank.
So a true award under a rule with no `winner`, such as `secret_winner`, is a `result` too, with its outputs shown.

A stored file says `award` in its readable part whatever it is of, and must still verify. So that one difference is allowed, and `verify` prints the true kind. A file with a caution is of `bulkhead proof 3`, or the release before would call it edited.

**Test.** `only_the_two_sides_of_an_award_get_a_proof_that_is_called_one` and `an_offer_that_is_dropped_is_no_award` in `client`.
