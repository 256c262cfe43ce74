# 58: Seeds were kept long after their last use

**How it showed.** Beside a rule that is closed by hand, has a long period, or was retired with rounds open, no later epoch's seeds were erased, though no window could need them.
Whoever got three operators' disks could read the other rules' bids of all that time. A new disk also began the hour anew, and a node that had been away erased as much later.

**Cause.** Seeds were erased only below one number, the oldest epoch that any deployment needed. And each node counted the hour alone.

**Mend.** A node works out the set of epochs that are needed, and ages every other on its own. The vault, the workers' feed and `Erased` carry a set with gaps, so an empty disk
does not wait for an epoch in a gap. Nodes tell each other what they have erased and how old the rest is. Each takes the third greatest age that its peers state, if that is more
than its own. One of those three is honest, so two cheaters can neither hurry the erasure nor hold it up. A new process saves the ages after one second, and then at doubling
intervals, so that short lives add up too.

Counting the age in windows of the log was the other choice. It would never erase anything where windows are closed by hand.

**Tests.** In `control`: `seeds_go_after_their_last_use_although_another_rule_needs_older_ones`, `new_disks_neither_put_off_the_erasure_nor_bring_it_nearer` and
`a_node_that_was_away_erases_what_the_others_have`. `it_takes_an_honest_peer_to_say_that_seeds_are_gone` now has its liars state false ages too.

**Cost.** Three formats change. While an epoch ages, a node sends each peer a small message every 15 s. An operator cannot keep seeds for longer than three of its peers do.
