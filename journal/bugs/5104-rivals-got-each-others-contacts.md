# Two rivals got each other's contacts

**Found by** an independent test of secrecy and access.

**How it showed.** A rule without a poster had the parameters `shipper` and `incumbent`. The incumbent lost, and it and the winner each got the other's name, phone and e-mail.

**Cause.** Every party among the parameters counted as the award's other side. So did the first party of the first role, wherever an optional party was `None`, since both are the word 0.

**Mend.** `protocol::sides` leaves out a party that has the winner's role or shares an input with it, and the records leave out a `None`. The verifier goes by the same function.

A market of one family, in which a `seller` is named, would then have had no contacts at all. So a rule's only party parameter stays a side. At first it also had to have an input of its own, and an independent test found that a seller without one lost its contacts and its award.

**Open, with no test.** A rule that names nobody but an incumbent looks just the same, so there the incumbent is still a side. So is a losing incumbent of another family that shares no input with the winner, such as a broker with a renewal of its own, and its proof is called an `award`. Only a way for a rule to name its sides could tell these apart.

**Test.** `a_rival_that_a_parameter_names_is_no_side_of_the_award`, `a_seller_of_the_winners_family_is_a_side_of_the_award` and `a_parameter_that_is_none_names_no_side_of_the_award` in `client`.
