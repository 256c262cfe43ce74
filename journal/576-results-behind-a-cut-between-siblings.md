# A bidder that waits for results does not go round the gateways (finding 276, open)

**How it shows.** An independent tester of the mend of 261 cut two siblings that both have a shard off from each other, at three operators, and stopped two more operators. Every bid was saved, and the round was published.
Two of five parties got no result in 30 s. With that cut at five operators none did, until it healed. With a cut at one operator all had theirs.

**Cause.** By a reading, a client moves on from a gateway that is cut off only when it has had to repeat itself there, and a wait for results never counts as that.

**What is left to try.** No mend has been built. Such a wait could count once its window is known to have closed.

**Test.** `bidders_get_their_results_from_siblings_that_are_cut_off_from_each_other`, in the lab's `outages`, is expected to fail.
