# A load ran after its shipper had accepted a successor

**Found by** an independent test of the agent.

**How it showed.** Twenty seconds after the acceptance the load was still `waiting`. The old rule listed it, and it was awarded.

**Cause.** The loads' task read the acceptance only when something else woke it.

**Mend.** The acceptance cancels the loads on disk before it is answered, which wakes the task. The task also wakes at each change of the calendar. A folder that `bidder init` has moved to a successor cancels its old loads too.

**Test.** `loads::changes::accepting_a_successor_takes_the_next_rounds_postings_back` and `a_folder_that_is_moved_to_a_successor_cancels_its_loads` (cli).
