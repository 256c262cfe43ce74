# A winner's proof told it whether a load that it had lost was sold

**Found by** an independent test of secrecy and access.

**How it showed.** Under `freight`, a carrier's proof of an award had a tree of 3 leaves if a rival shipper's load was unsold, and of 4 if it went to another carrier.

**Cause.** A voucher's page was a plain Merkle tree with one leaf for each recipient, and a path states the number of leaves.

**Mend.** In a round that opened under protocol 15, the tree has one width, and a salt picks the places: see [the decision](../5110-proofs-that-count-nothing.md). A path is of the old type, so the release before verifies it.
A proof still shows the number of pages, of which each has 8,192 recipients.

**Test.** `a_proof_of_an_award_does_not_count_those_who_got_an_output` in `client`, and `a_round_keeps_the_protocol_that_it_opened_under` in `protocol`.
