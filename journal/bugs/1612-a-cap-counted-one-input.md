# A cap counted the bids of one input only

**Found by** an independent test of the agent.

**How it showed.** Under `packages.bh`, a standing bid for a package with a cap of 2 bid on a group of three lanes and on another of one.

**Cause.** Wins were counted whatever had won them, but open bids only for the standing bid's own input. A package counted as one auction.

**Mend.** Every open bid within the limits takes room from every standing bid that covers it. A bid for a group takes room for all the group's auctions, and is placed only if all are within the limits.
An input that is given once for a group, by a party that also bids in single auctions, was at first always taken for a limit such as trucks. That misjudged a rule with one package for each party.
Now the rule's data flow decides (`standing::provenance`). No operation makes a party of anything else, so an input can win only if its sender is copied into the output that names the winner.

**Cost.** The agent cannot read which lanes a package names, so its cap must cover the whole group. A rule that takes the winner's name from its trucks is treated as one with packages.

**Test.** `a_package_takes_room_for_every_lane_that_it_may_win` (cli) and `a_package_that_is_given_once_beside_single_bids_takes_room` (agent). `trucks_and_rebates_put_no_auction_at_stake` is the control.
