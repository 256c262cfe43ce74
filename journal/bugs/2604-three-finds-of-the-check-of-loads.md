# 2604. Three finds of the independent check of loads

All three were seen on real processes.

**A public party that is not the winner (mended).** A rule without an output `awarded` was taken to award to its only public party (`Interface::award_output`).
One that kept its winner private and output its shipper to all, as `--won-by` allowed, therefore showed its unsold loads as awarded. A standing bid made the same guess, and would have counted no win.
Keeping the guess for parties of a role that bids would not do: the type `party` has no role, and a lone bidder's win leaves a public runner-up empty, so that the load would be awarded twice. The guess is gone.
The agent refuses the two requests that relied on it, and names the step. Tests: `no_other_public_party_is_taken_for_the_winner`, and `a_public_party_that_may_not_be_the_winner_neither_ends_loads_nor_counts_wins`.

**`withdraw-all` after a new version.** A device that has not accepted the rule's new version refuses it, although a withdrawal releases nothing. Another device's bids then stand. `accept` cures it.

**A command and a starting agent.** If a `bidder` or `shipper` command holds the folder, `bulkhead agent` exits at once, and a command fails in an agent's first 50 ms. Each should wait for the other.
