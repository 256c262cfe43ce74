# A cut between two siblings that both had shards lost bids (finding 261)

**How it showed.** An independent tester cut the link between an operator's two workers, each of which had a shard. With two other operators down, up to 3 of 8 bids were lost, though they were given 27 s early. No close moved.

**Cause.** Both gateways said `CutOff`, so a bidder stayed with its first, even if that one lacked its shard.

**Mend.** That of [257](557-every-gateway-is-cut-off.md): a bidder that is left waiting goes round the gateways, and so reaches each shard in turn.

**Test.** `bidders_reach_both_shards_of_siblings_that_are_cut_off_from_each_other`, in the lab's `outages`, fails without the mend. In one run of the tester's script all eight bids won.

**Cost.** As for 257. A bidder still has one link to each operator, so one with bids in several such shards moves several times, and the cut itself moves no close.
