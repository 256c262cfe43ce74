# An independent review of changed tests

Extracts, spans, the pool, rosters and changing shards altered many tests. Somebody who wrote none of them read each change, and asked whether the test is as strict as before. No bugs were planted for this.

## Weaker than before

| test | what was lost | now |
| --- | --- | --- |
| `early_head`, with three operators | Its 100 ms timed only the proofs. From the first answer it takes **253 ms**, since a bidder waits a timer for five equal extracts | Its twin on the usual path, with the same limit, is expected to fail. The wait keeps a whole market from asking for proofs when one operator is slow, so it was not removed |
| `pages`, both with two liars | The same | Both also run on the usual path, and keep their 100 ms from the first extract |
| `concerned`, absent shards | No whole client heard that lie in extracts | It runs both ways |
| `long_answers` | No whole client got long extracts | A twin gives one of 16 MiB for each shard, under the same bound. The burst has no twin: both paths share that queue |
| `seeds_with_postings_and_groups_…` | Spares and changing shards began at seed 9,700,000, below these. So the same numbers stood for other runs | These seeds draw their faults as before. Eight from 9,700,000 have a test of their own |
| every simulated run | Any node could stop with "key retired" unaccused | Only in the tests of rosters |
| `far-overload` | Seven rounds saw 7 of 13 kinds of flood, and none of the new ones | It has 13 rounds, and has not been run so. The benchmark still has seven |
| `passes_on_the_same_keys_…` | 16 programs must be sooner, where 32 had to | Left. Only [20 are](877-foreseeing-a-round-with-groups.md), and the engine did not change between the test and its first change. It has gained two assertions: none is later, and 32 are ranked |

## As strict as before
- **`main`'s lies about proofs** keep their assertions, and most count that the lie was told. `extracts` has forged, hidden, misdirected and unsigned answers for the usual path.
- **`power_cut`** loses both kinds of answer. **`away`** only passes a new field on.
- **The lab's `delivery`** counts both kinds, allows no certificate, and has one more cheat. It leaves the siblings' new frames of output keys out of its count, and no test there bounds those.
- **`slow_audit`** drips spans at the same pace. It now also asserts that the cheater was asked.
- **The overload cheater** keeps its ten kinds in their order, and the example goes through all 13. Nothing asserts that each kind's volley is not empty.
- **`an_administrator_who_comes_late_…`** has one more step, and compares the plans after each.
- **The two tests of a crowded line** lost only their expected failure.
- **`six_operators_found_the_cluster_…`** was an expected failure. It now gives the administrators' word first, and asserts that nothing is founded without it. So it shows another thing than its first form did.
- **`overdrawing`** adds up both shards under the same bounds. The check of postings has no ceiling for borrowers, in new seeds only.
- **`every_sheet_is_settled`** excuses only a sheet that was held, never released, and named by no operator. Each condition has a planted breach.
- **`only_a_saved_bid_can_be_proved`** forges both source and code. **`a_worker_whose_compiler_…`** keeps its assertions, one of which shows that the fault struck.
- **`verify_bids`** makes the same checks, and loads code later. Nothing tested that order, or its refusal of another rule. `only_a_saved_bid_can_be_proved` now does both.

A second reader checked the new form of `many_parties_together_cannot_take_a_bidders_index`. It has twice the rivals, and demands the right piece for under 2 KB, so it is as strict.
So is `stuffed` with the cheat `true-entries`: its seed and its bounds are the same, and its cheaters get more entries in.
