# Finding 91: the budget for time did not hold

**It is mended in the four ways that were found, and one way stays open.** In each, bidders who only filled their slots took an auction beyond its budget.

| how it showed | cause | mend | test, in the engine's `prices` |
| --- | --- | --- | --- |
| A loop that tests its running total took 545 s of 120. It now takes 88 | Every addition that a loop yields got a rippling adder, but was priced as a shallow one | It ripples only if nothing else reads the total. The last ripple of a chain is priced, and so are a secret index's high bits | `a_loop_that_tests_its_running_total_stays_within_its_budget`, `no_loop_takes_more_exchanges_than_its_price` |
| A rule whose recipient compares all pairs admitted 3,441,480 bids. It now admits 2,896 | Footprint and price read only the committee's program | Both follow the recipients' programs too | `what_a_recipient_computes_is_within_the_budget` |
| A search in plaintext, or a draw, in a loop took up to 60 times its price | The one had no price, the other that of a few gates, and a secret search's gates were multiplied after its time was worked out | All three are priced | `searches_in_plaintext_and_draws_are_priced` |
| 1,024 turns over an array took 94 s of 60 | It is unrolled, and only the exchanges of loops counted | All exchanges count, but those of the dearest tree, sort or search | `a_loop_over_an_array_stays_within_its_budget`, `a_tree_in_each_turn_over_an_array_stays_within_its_budget` |

`no_random_source_rule_takes_more_exchanges_than_its_price` holds the bound against random rules that use the library.

**Open.** The exchanges of that one tree, sort or search are still not held against `--auction-time`. `explain`'s "at most" does include them. Counting them was
weighed and dropped: on narrow gates `market` is priced at about 3,400 exchanges with 256,000 bids, which is 100 s at 60 ms, while a real round has about 200. So windows of a
minute would refuse rules that fit. A mend needs a price for the wide forms of these circuits. `the_dearest_search_stays_within_its_budget` is expected to fail.

**Cost.** A rule with several sorts or searches, or with a recipient that does much, admits fewer bids in a short window. A search in plaintext is priced far above what
a single lane takes. Loops that test a total have other circuits, and the same results.
