# Lag hid a cut, and a backlog moved a close

**Found** by a review of the promises. [Entry 4001](../4001-cuts-and-backlogs-under-overload.md) has how they showed, their causes and the mends, which were finished too late for the last release.

**Mend.** Those three changes are now in the product. The kernel tells of a cut of 0.7 s, where it was to be 2 s, since [that can now move a close](../5130-five-must-receive-in-the-last-second.md).

**Tests.** `a_short_cut_between_starved_workers_moves_the_close` and `no_close_moves_when_a_bare_quorum_is_starved` were expected to fail, and pass. `witnesses_whose_clocks_disagree_move_the_close_by_a_part_of_the_rush` is new.

**Still open.** Results that are later yet put off a later close: `nor_when_its_results_are_three_rounds_late` is expected to fail. An outage that only bidders see moves nothing.
Nor does one of the whole rush, if just three saw it and their clocks are seconds apart.
