# A bidder that waited for results did not go round the gateways (finding 276)

**How it showed.** An independent tester of the mend of [261](561-siblings-that-cannot-reach-each-other.md) cut two siblings that both have a shard off from each other, at three operators, and stopped two more operators. Every bid was saved, and the round was published.
Two of five parties got no result in 30 s. With that cut at five operators none did, until it healed. With a cut at one operator all had theirs.

**Cause.** A client moves on from a gateway that is cut off only when it has had to repeat itself there, and a wait for results never counted as that.

**Mend.** It counts once the window is known to have closed, at each operator whose answer is still awaited.

**Test.** `bidders_get_their_results_from_siblings_that_are_cut_off_from_each_other`, in the lab's `outages`, fails without the mend. In one run of the tester's script, with the cut at five operators and four shards, all five parties had their results while it lasted.

**Cost.** While a control node is down, each bidder that waits for a closed window's results goes round that operator's gateways, as in [257](557-every-gateway-is-cut-off.md). This was not measured with 640 bidders.
