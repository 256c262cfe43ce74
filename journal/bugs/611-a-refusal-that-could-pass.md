# The log said "invalid" for reasons that pass (finding 311)

**How it showed.** By reading Commonware's documentation of `Automaton::verify`: `false` is only for a block that is invalid for good, and any other doubt must leave the question open.
We answered `false` when our own accounts had no room for a block, or its leader's purse was empty. Simplex then gives up the view at once.

**Reproduced.** In the simulator two operators are down, and one voter hears of no finalization until it has backed over 8 MiB. It gets the certificate just after the next block.
That block's view was lost, in the first seed.

**Mend.** Those two verdicts now wait with the ones that lack an ancestor, and are tried again at each new tip and each heartbeat. Simplex drops the question when the view ends.
A block with the wrong parent, or one that leaves out a final block, still gets `false`.

**Cost.** A block that never becomes affordable now costs its view's timeout, where it was refused at once. A cheating leader could already cost that by proposing nothing. An honest one
pays it for the few blocks after a restart in which it has forgotten its debts. `leaders_that_restart_in_turn_beside_a_cheaters_true_entries_are_not_refused_for_long` passes unchanged.

**Test.** `a_voter_that_lacks_room_for_a_moment_costs_no_view` (consensus) fails without the mend.
