# 2604. Three finds of the independent check of loads

All three were seen on real processes.

**A public party that is not the winner (mended).** A rule without an output `awarded` was taken to award to its only public party (`Interface::award_output`).
One that kept its winner private and output its shipper to all, as `--won-by` allowed, therefore showed its unsold loads as awarded. A standing bid made the same guess, and would have counted no win.
Keeping the guess for parties of a role that bids would not do: the type `party` has no role, and a lone bidder's win leaves a public runner-up empty, so that the load would be awarded twice. The guess is gone.
The agent refuses the two requests that relied on it, and names the step. Tests: `no_other_public_party_is_taken_for_the_winner`, and `a_public_party_that_may_not_be_the_winner_neither_ends_loads_nor_counts_wins`.

**`withdraw-all` after a new version (mended).** A device that had not accepted the rule's new version refused it, although a withdrawal releases nothing. Another device's bids then stood.
The client had always signed such a notice. Only the agent's check was too wide, for `disown` too. Test: `a_market_goes_on_under_a_new_version_for_those_who_accept_it`.

**A command and a starting agent (mended).** If a command held the folder, `bulkhead agent` exited at once, and a command failed in an agent's first 50 ms.
Each now waits until it has the lock or the socket answers. So two commands take turns too, and only a second agent is refused. Test: `an_agent_and_a_command_wait_for_whoever_has_their_folder`.
