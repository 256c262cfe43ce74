# Workers that were short of cores collapsed (finding 1444)

**How it showed.** In the benchmark's burst, and then with Region's five workers on two cores: 7,000 to 25,000 of 108,620 sheets were saved within 66 s.

**Cause.** Clients took slow answers for lost ones, and dialled, appealed and sent again. Triples took much of what was left of the cores.

**Mend.** Clients hold all that back while the gateways' machines acknowledge their packets, and a worker with a crowd puts sheets before computing. It now saves 93,000 to 96,000.
[The decision](../1270-no-repeats-into-a-queue.md) has every trial, and the costs. [The close can still move.](1463-starved-workers-moved-the-close.md)

**Tests.** `standstill` in `client`, `a_copy_of_a_sheet_is_dropped_only_while_that_waits` in `worker`, `a_reader_keeps_a_fifth_of_the_time_among_many_busy_tasks` in `simulator`,
`light_tasks_can_be_put_before_heavy_ones` in `host`, and `benchmarks/starved.py`.
