# 2604. Three finds of the independent check of loads

All three were seen on real processes, and are open. None has a test in the repository yet.

**A public party that is not the winner.** A rule without an output `awarded` is taken to award to its only public party (`Interface::award_output`).
One that keeps its winner private and outputs its shipper to all, as `--won-by` allowed, therefore shows its unsold loads as awarded. An output `awarded` avoids it.
The guess should go, or hold only for a party of a role that bids.

**`withdraw-all` after a new version.** A device that has not accepted the rule's new version refuses it, although a withdrawal releases nothing. Another device's bids then stand. `accept` cures it.

**A command and a starting agent.** If a `bidder` or `shipper` command holds the folder, `bulkhead agent` exits at once, and a command fails in an agent's first 50 ms. Each should wait for the other.
