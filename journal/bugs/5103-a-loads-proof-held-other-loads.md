# The proof of one load held the shipper's private loads

**Found by** an independent test of secrecy and access.

**How it showed.** One file had an open load and a private one. The open one's proof had the other's origin, destination and network in its bytes.

**Cause.** Receipts name a sheet's id, which was a flat hash of the sheet. So a proof had to have all of it.

**Open.** A proof now has a `caution` that counts the other loads in it, and that is all.

**What failed.** Commit 783ca08e signed a salted tree of a sheet's rows, so that a proof had one leaf. A device on the release before could not read such a sheet, which was worse than this bug, so it was undone: see [the decision](../5110-proofs-that-count-nothing.md#why-the-row-trees-were-undone).

**Left to try.** A sheet for each audience needs no new bytes. A row must stay in one sheet with its terms, a named repeat must still be found, and a file with many networks must not use up the quota of sheets.

**Test.** In `client`, `the_proof_of_a_load_has_nothing_of_those_that_were_sent_with_it` is expected to fail. `the_proof_of_a_load_warns_of_those_that_were_sent_with_it` tests the caution.
