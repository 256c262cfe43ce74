# A cap counted the bids of one input only

**Found by** an independent test of the agent.

**How it showed.** Under `packages.bh`, a standing bid for a package with a cap of 2 bid on a group of three lanes and on another of one.

**Cause.** Wins were counted whatever had won them, but open bids only for the standing bid's own input. A package counted as one auction.

**Mend.** Every open bid within the limits takes room from every standing bid that covers it. A bid for a group takes room for all the group's auctions, and is placed only if all are within the limits.
An input that is given once for a group, by a party that also bids in single auctions, is taken for a limit such as trucks, and takes none.

**Cost.** The agent cannot read which lanes a package names, so its cap must cover the whole group. It still misjudges a rule with single bids and just one package for each party: `a_package_that_is_given_once_beside_single_bids_takes_room` is expected to fail.

**Test.** `a_package_takes_room_for_every_lane_that_it_may_win` (cli).
