# The proof of one load held the shipper's private loads

**Found by** an independent test of secrecy and access.

**How it showed.** One file had an open load and a private one. The open one's proof had the other's origin, destination and network in its bytes.

**Cause.** Receipts name a sheet's id, which was a flat hash of the sheet. So a proof had to have all of it.

**Mend.** From protocol 15 on, a sheet with loads signs a salted tree of its rows, and a proof has one leaf. [The decision](../5110-proofs-that-count-nothing.md) has the options and the cost.
A sheet that was signed earlier can only be shown whole. Its proof now has a `caution` that counts the other loads in it. A process learns the protocol when it starts, so one that was started before the raise goes on signing such sheets.

**Test.** `the_proof_of_a_load_has_nothing_of_those_that_were_sent_with_it` in `client`, and `ledger::loads::tests::privacy` in `protocol`.
