# Two cheaters contested a lone bidder's bid (finding 160)

**How it showed.** An attack on [the mend for two processes](416-two-processes-of-one-party.md) found it. Two cheaters had a request for a high range, from a process that died before any honest worker heard it.
They kept it from the next process until that had signed a bid, and then showed it as their last grant. The bid stood, but was reported as contested.

**Cause.** Any higher number under the party's signature counted as a rival, even if five other workers were about to show that no quorum had granted it.

**Mend.** Five confirmations settle the matter, whatever else is shown. A higher number counts only if they do not come. That is as safe, since five that confirm share an honest worker with any five that granted.

**Test.** `a_lone_process_is_not_contested_by_a_range_that_no_honest_worker_has_granted`, in `crates/client/tests/bidder/versions.rs`, fails without the mend.

**Cost.** A true rival is reported after five answers, and not after one. If a third operator is slow or has just restarted, such cheaters can still contest the bids that are on their way, once for each such request.
