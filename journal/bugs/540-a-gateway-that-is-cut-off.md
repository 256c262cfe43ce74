# Bidders stayed with a gateway that was cut off from its operator (finding 240)

**How it showed.** An independent tester of the core cut one worker's link to its control node. Its shard moved to a sibling. With two other operators down, up to five of eight bids were lost, though they were given 38 s before the close.
No close moved, since five workers were able. The simulator showed the same for a gateway that cannot reach the sibling with the shard.

**Cause.** A client left a gateway only if its link fell silent. This one went on answering, from an incarnation that had ended.

**Mend.** A gateway that has not heard its control node for 5 s, or whose probes a sibling with one of the shards has left unanswered for 2 s, adds `CutOff` to its answers. The client then tries that operator's other gateways, and moves to one that does not say so.
Until then it keeps its link, since workers take bids while their control node is down.

**Tests.** `bidders_leave_a_gateway_that_is_cut_off_from_its_control_node` and `and_one_that_is_cut_off_from_the_sibling_with_the_shard`, in the lab's `outages`, fail without the mend. The tester's script now saves all eight bids.

**Cost.** The protocol has one more reply, and a link between siblings that is in use has a probe each second. While a control node is down, a busy bidder dials another of that operator's gateways every 2.5 s. If two siblings that both have shards cannot reach each other, no gateway is better. That lost bids ([261](561-siblings-that-cannot-reach-each-other.md)), as did two holes in this mend ([257](557-every-gateway-is-cut-off.md), [258](558-a-silent-gateway.md)).
