# Bidders stayed with a stale gateway once all said that they were cut off (finding 257)

**How it showed.** An independent tester attacked the mend of [240](540-a-gateway-that-is-cut-off.md). A worker was cut from its control node, its shard moved to a sibling, and then the control node was killed.
With two other operators' workers down, up to 7 of 8 bids were lost, though they were given 24 s early. No close moved.

**Cause.** A client left a gateway that said `CutOff` only for one that did not. Here both said so, and neither can know which of them is stale.

**Mend.** If a gateway says `CutOff` and the client has had to send it something again, the client moves to that operator's next gateway that answers, cut off or not. So it goes round them until it has what it needs.
Before it moves, it waits until the gateway has read all that was sent so far, and half a second to a second more. Otherwise a long sheet on a slow line would begin anew for ever. No test has such a line.

**Test.** `a_stale_gateway_is_left_while_its_control_node_is_down`, in `client`, fails without the mend. In one run of the tester's script all eight bids won.

**Cost.** While a control node is down, a bidder that waits in vain for anything makes a new link to that operator about every 1.3 s, and sends its unsettled sheets again on each. This was not measured with 640 bidders.
Each gateway that does not help takes that long, so a bid in the last seconds can still miss the close. A bidder that waits only for results does not move.
