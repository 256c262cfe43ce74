# Finding 91: the budget for time did not hold

It failed in seven ways. In each, bidders who only filled their slots took an auction beyond its budget.

| how it showed | cause | mend | test, in the engine's `prices` |
| --- | --- | --- | --- |
| A loop that tests its running total took 545 s of 120. It now takes 88 | Every addition that a loop yields got a rippling adder, but was priced as a shallow one | It ripples only if nothing else reads the total. The last ripple of a chain is priced, and so are a secret index's high bits | `a_loop_that_tests_its_running_total_stays_within_its_budget`, `no_loop_takes_more_exchanges_than_its_price` |
| A rule whose recipient compares all pairs admitted 3,441,480 bids. It now admits no more than the committee can compute | Footprint and price read only the committee's program | The recipients' programs are priced, and since [130](430-a-recipient-was-sent-dropped-bids.md) go through no list | `what_a_recipient_computes_is_within_the_budget` |
| A search in plaintext, or a draw, in a loop took up to 60 times its price | The one had no price, the other that of a few gates, and a secret search's gates were multiplied after its time was worked out | All three are priced | `searches_in_plaintext_and_draws_are_priced` |
| 1,024 turns over an array took 94 s of 60 | It is unrolled, and only the exchanges of loops counted | All exchanges count | `a_loop_over_an_array_stays_within_its_budget`, `a_tree_in_each_turn_over_an_array_stays_within_its_budget` |
| One `key_reaching` took 7.8 s where admission counted 0.4 | The dearest tree, sort or search of a stage was left out, since its price was ten times too high | It counts. Searches and sums are priced as the counters that they are, and a search by the bits that its amounts really have | `the_dearest_search_stays_within_its_budget`, `no_tree_sort_or_search_takes_longer_than_its_price` |
| 60 independent divisions took 1,261 exchanges where `explain` said "at most 107", and 12 sorts 793 for 532 | Independent work was taken to share its exchanges. But the engine runs its gates whenever too many have piled up | Each pile may begin the longest path anew, up to the sum of all the paths | `work_that_is_too_large_to_run_side_by_side_is_priced_one_by_one` |
| At 12 ms and 10 Mbit/s, 8 searches took 186 s of "at most 48" | A wide layer takes a whole group of each template, which was priced only in loops | It is priced everywhere | `wide_layers_on_a_slow_link_are_priced` |

`no_random_source_rule_takes_more_exchanges_than_its_price` holds the bound against random rules that use the library. Admission and `explain` now go by one figure.

**What the bound rests on.** It prices narrow gates, and the engine takes wide ones or wider digits only where they cost less by its own model. The whole groups of a wide
layer, and the gates that fill a pile, are estimates with slack. The tests hold them against the engine's counts, on five networks.

**Cost.** The most bids that one auction may have, before and after the last three mends:

| network, and budget | `lane` | `capacity` | `market` |
| --- | --- | --- | --- |
| 60 ms, 1 Gbit/s, 600 s | as memory allows | as memory allows | as memory allows |
| 60 ms, 1 Gbit/s, 60 s | as memory allows, now 1,176,469 | 763,401, now 620,832 | 307,530, now 262,144 |
| 300 ms, 100 Mbit/s, 600 s | as memory allows | 935,313, now 1,204,008 | 417,217, now 686,904 |
| 300 ms, 100 Mbit/s, 60 s | about 620,000, now 65,536 | 8,192, now none | 256, now none |

Tidewater's 640 bidders have 163,840 slots at most, so its rules fit even a window of a minute (`tidewaters_rules_fit_their_windows`). On wide gates the bound for a small
auction is up to ten times what it takes, and more on a very slow link. So a search at 300 ms needs an `--auction-time` of a few minutes, which `deploy` asks for.
A rule with several sorts or searches admits fewer bids in a short window. A search in plaintext is priced far above what a single lane takes. Loops that test a total have
other circuits, and the same results.

**An independent attack** on the first four mends found the last two rows. What else it tried is among [the leads](../302-leads-compiler.md).
