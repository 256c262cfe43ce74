# Twenty-eight planted bugs

**The problem.** Tests that pass say little until they have been seen to fail. The simulator had
[missed three bugs](71-what-the-simulator-found.md#missed) in 250 seeds each.

**What we did.** Each file in [`checks/bugs`](../verify/mutants) is one bug, with the cheapest command that should fail. `checks/bugs.py`
counts it as caught only if that command passes without it, and with it builds and fails a test. At commit 7286177 all 28 were
caught, in 12 minutes on a busy 32-core machine. The table names one test for each; a few fail more.

| bug | crate | test |
| --- | --- | --- |
| saved on four receipts | protocol | `a_receipt_from_a_life_that_has_ended_does_not_count` |
| a receipt from an ended life counts † | protocol | the same |
| a window is fixed on four seals | protocol | `a_window_is_agreed_only_with_five_seals_in_every_shard` |
| a hold before the sync | intake | `no_hold_before_the_sync` |
| a hold without the book's list † | intake | `holders_still_have_a_book_after_a_power_cut_that_its_author_does_not_survive` |
| an opening before every shard is sealed | intake | `a_shard_is_not_cleared_while_another_of_its_window_takes_bids` |
| a receipt after the seal | intake | `every_saved_sheet_is_agreed_whatever_happens` |
| recovery adopts no sheets | intake | `a_saved_sheet_outlives_every_disk_that_it_was_saved_on` |
| recovery from four peers | intake | `with_two_dead_only_a_disk_that_seems_current_goes_on_after_the_grace` |
| a receipt without a sync | worker | `every_worker_loses_power_at_any_point_of_a_close` |
| an opening from four vectors | sharing | `every_five_is_tried_and_no_two_liars_change_a_value` |
| one pad on all of a party's outputs | sharing | `no_two_uses_share_a_mask` |
| triples are used again | joint | `no_two_ands_share_a_mask` |
| a proof is not checked | joint | `wrong_triples_are_named` |
| seeds go to a non-holder | control | `a_cheater_who_asks_for_seeds_gets_only_its_own` |
| a restarted node votes at once † | control | `an_old_or_empty_disk_gets_no_grace_however_often_it_restarts` |
| an empty disk votes after the grace period | control | the same |
| a vote before the sync | log | `no_vote_is_heard_before_it_is_on_the_disk` |
| a length on disk is believed | log | `a_damaged_length_is_refused_and_not_allocated` |
| a sheet is sent before the sync | client | `nothing_is_sent_that_is_not_on_disk` |
| a sheet is given up on one refusal | client | `two_operators_that_lie_about_everything_and_answer_first_change_nothing` |
| results that the head does not cover | client | the same |
| a head's signatures are not checked | client | `results_that_fit_a_head_which_five_did_not_sign_are_not_believed` |
| a signer's number is used as an index | lab | `a_garbled_entry_or_record_is_refused_or_changes_nothing` |
| a sheet of any length is taken | lab | `signed_nonsense_stops_no_round` |
| a worker keeps all results | lab | `no_node_grows_over_200_rounds` |
| the log keeps all blocks | lab | the same |
| the agent parses any number of values | cli | `bad_requests_harm_no_agent` |

† The three that the simulator missed. They are caught by staged tests; the simulator itself is no sharper than it was.

## Three got through at first

- **The hold without its list** passed all of `intake`'s tests. A timer writes the list soon afterwards anyway, so only a power cut
  straight after the holds, which the author does not survive, shows it. That is now a test.
- **The believed length**, planted as a limit of 8 GiB, passed the disk fuzzer's usual seeds, and its unit test tried only the largest
  number. It now tries 64 MiB too.
- **The signer as an index** passed the wire fuzzer. We guessed that it seldom reached deep fields, and made it choose by a field's
  weight. It still missed, in 30 seeds: a cheater in a small cluster sends few entries, and each has dozens of fields. Now 40 garbled
  copies of every entry and record of a real run go straight to the ledger, and that catches it.

The first 20 bugs were written together with tests for them, so catching those proves less than these three misses do. Three of the
eight that came later got through, so there are surely more.
