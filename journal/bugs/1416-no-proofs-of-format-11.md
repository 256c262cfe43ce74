# Awards and bids of format 11 could not be proved (a known limit)

**Found by** a reading of the runbook against the promises.

**How it showed.** After the refounding from format 11, `bidder prove` refused every old award and bid. That release had no proofs at all, so nobody loses one that it could have had.

**Cause.** The proof of an award takes a voucher, and workers made those only from the first open round on. The proof of a bid takes receipts, and the conversion drops the old ones.

**Mend.** The converted records have all that a voucher needs, and the seeds are carried over. So each report now says which epochs are erased, and workers vouch for every old round after the last of those.
Three reports must call an epoch erased, so two cheaters cannot deny the proofs.

The first try took only the cluster's latest epoch, which needs no report. It proved none of the sample cluster's awards, since that had renewed its seeds just before it stopped.

The old receipts sign another genesis, and we first thought that they took a verifier of their own. But an operator gives a new receipt for any sheet in a record, so `prove bids` sends the old sheet again.
The sheet names the rule by its old hash, so the proof must have the round's voucher too.

**Cost.** The first new voucher waits for those of the old rounds. A report of format 11 has one more field, so all operators must refound with one release.

**What stays** is in [the threat model](../../docs/threat-model.md#what-a-proof-shows).

- A round whose seeds are erased can get no voucher, and so no proofs, since no operator can derive its pad any more. That is what erasing is for.
- A cluster that 8ac24a05 has carried over keeps the first round that its ledger names.
- A bid of a round that was open can be proved only once that round has results.

**Tests.** `awards_of_the_old_releases_last_seeds_can_be_proved`, and `bids_that_the_old_release_saved_can_be_proved`. `so_can_those_of_a_round_that_is_still_open` is expected to fail.
