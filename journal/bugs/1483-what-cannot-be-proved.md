# Some awards and all postings have no proof (finding 1483, partly open)

**How it showed.** A review of the documents and the journal listed it. An award could not be proved beyond 262,144 outputs or 64 MiB, and an older proof can need the older release. A posting has no proof that it was saved.

**Cause.** A client cannot check an operator's list of its outputs until it has hashed them all. To bound a cheater's harm it dropped every list beyond that size, true ones too, and asked on for ever.

**Mend.** It takes a larger one once three operators have named at least that size. That costs such a proof two more questions.

**Still open.** The list must fit one reply, and a proof 128 MiB. A proof of a posting takes a new kind of claim, which was not built.

**Tests.** `an_award_is_proved_among_a_quarter_of_a_million_outputs_to_its_party`, and `a_saved_posting_can_be_proved_as_a_bid_can`, which is expected to fail (client).
