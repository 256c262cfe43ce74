# Two very wide bids took every worker past its memory (finding 197)

**How it showed.** An independent tester of the compiler's and engine's mends sorted two bids of 4,000 `u64` each by a secret price. `explain` said "at most 70.0 MB", and workers with `memory_mib = 512` held 783 to 804 MiB.

**Cause.** There were two. A sort built the gates for a whole layer of comparators, eight for each bit of the row, before any could run. And the footprint counted only what grows with the bids, though each secret bit of
a row is a wire, which takes about 200 bytes however few its lanes are.

**Mend.** The engine builds less at once, and what it must hold is counted.

| where | now |
| --- | --- |
| a sort | swaps 2,048 bits of a row at a time, in place. Each part is priced as an exchange |
| heats, and `any`, `all`, `first` and `last` on wide gates | are for rows of up to 2,048 bits. Wider ones go pair by pair |
| sums of several columns, and inputs with many parties | let their gates run between columns |
| a loop whose lanes retire in different turns | kept a set of wires for each such turn, and now joins every four |
| a comparison of long keys, and the copies that a tree, a loop or a map takes | are still built whole, and are counted |

`machine::wires` finds the most wires that a program holds at once. If they are more than 32,768 the footprint includes them, and so do batches and `explain`. Admission then also counts the waiting gates.
The bound for those rises from 65 to 80 MiB, which is what a worker sets aside: a loop of divisions allocated 71.

**Test.** `wide_rows_stay_within_their_bound_on_memory` holds what the engine allocates for seven rules against the bound and against admission. Its sort took 407 MiB and takes 126, its `find` 199 and 91, and its loop 290 and 92.
`wide_rows_are_sorted_and_chosen_as_the_rule_says` checks the results. No test has sums of many columns or inputs with many parties. In the tester's run the workers now hold 252 to 257 MiB.

**Cost.** The tester's rule needs an `--auction-budget` of about 400 MB, so `admin deploy` refuses it for workers of 512 MiB. The bound for such rules is up to four times what they allocate. Each of their auctions is charged for all the wires,
which a batch really shares, so their rounds take more batches. The tester's sort takes 14 exchanges for 7. No example has that many wires, so all are admitted by memory as before.

**What the bound leaves out.** It is of the engine's allocations. The tester saw a worker's resident size rise by 155 to 220 MiB for a search or a loop of divisions, for which the engine allocates 62 to 71. The rest was not traced.
`bulkhead run` deploys without a budget, so it does not refuse a rule that is too wide for a running cluster. With 8,000 `u64` the workers of 512 MiB then wait and log `lacks-memory`, where they held 1.5 GiB.
