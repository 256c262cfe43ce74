# Attacks and their tests

This list grew at the end of [the threat model](../docs/threat-model.md), as attacks were found.

Each attack that was found on a draft of the protocol, or on the code, is a test:

| attack | crate | test |
| --- | --- | --- |
| A client that encrypts again after a crash looks like an equivocator | client | `a_bidder_that_crashes_sends_the_same_sheet_again`, `nothing_is_sent_that_is_not_on_disk` |
| A cheater hides a version from a bidder that lost its disk | client | `a_hidden_sheet_does_not_make_an_equivocator_of_a_bidder_that_lost_its_disk`, `nor_does_a_hidden_sheet_outrank_a_later_one`, and those in `versions.rs` |
| A client skips its program, to bid in a rival's name or to pass a floor or a cap | compiler, lab | `whatever_a_client_sends_is_what_some_honest_bid_gives`, and `dishonest_client.rs` |
| A forged header or withdrawal in a cheater's own book | intake, lab | `trap_a_book_is_held_only_if_every_sheet_would_get_a_receipt`, `a_book_with_a_forged_copied_or_replayed_sheet_is_never_held` |
| A signature that passes in a batch and fails alone | primitives | `a_signature_of_small_order_gets_one_verdict_alone_and_in_every_batch` |
| Products shown to only two honest operators | mpc-net, lab | `products_shown_to_two_honest_operators_only_stop_nobody`, `products_that_only_a_few_see_bring_out_proofs` |
| An honest proof relayed with a change, or at another size | mpc-core, mpc-net | `an_altered_or_resized_proof_is_not_answered`, `a_relayed_and_altered_proof_is_never_answered` |
| Products left out of the challenges | mpc-core | `errors_chosen_after_the_challenges_do_not_pass` |
| Ends that are not blinded | mpc-core | `the_ends_are_blinded` |
| One-bit masks, or masks shared by provers | mpc-core | `one_seed_gives_masks_that_are_whole_and_differ_by_prover`, `one_seed_hides_all_of_the_products_but_their_constant` |
| Answers that are not tied to their proof | mpc-core | `answers_to_two_claims_of_one_prover_do_not_mix` |
| Two fall silent, and the laggards are needed | mpc-net | `laggards_take_over_from_two_who_fall_silent` |
| One operator counted twice, a wrong length, a five not tried | mpc-core | `operators_are_counted_once_and_lengths_are_exact`, `every_five_is_tried_and_no_two_liars_change_a_value` |
| Two liars make one honest hash of a folded vector match, or pass off five folds as witnesses | mpc-core | `liars_who_know_the_receivers_shares_cannot_change_a_value`, `two_liars_cannot_frame_an_honest_sender` |
| Two products of a wide gate share a mask, or one masks its own factor | lab | `no_two_things_that_the_coalition_sees_of_wide_gates_are_related` |
| Two cheaters vote for masks that have been used | protocol, lab | `two_cheaters_can_neither_lower_a_position_nor_keep_the_true_one_out`, `without_an_honest_vote_a_round_founds_a_new_stock` |
| A value is opened under its flag from before the release | lab | `a_value_is_opened_only_under_the_flag_that_is_released` |
| A replayed vector frames its sender | mpc-core, lab | `a_replayed_vector_frames_nobody`, `nothing_counts_in_a_place_that_it_was_not_signed_for` |
| Two cheaters fork the log with a control node that was replaced but still runs | control, consensus | `two_cheaters_cannot_fork_the_log_with_a_replaced_control_node_that_is_only_cut_off`, and the `epochs` tests of `consensus` |
| A replaced worker that still runs gives receipts | lab | `receipts_of_replaced_workers_that_still_run_save_no_bid_that_is_then_lost` |
| A replaced worker takes its shard back, and so makes its successor's disk old | lab | `a_replaced_worker_that_reaches_its_control_node_does_not_take_its_shard_back` |
| A replaced control node is started again, and votes after the grace period | control | `nor_with_a_replaced_control_node_that_is_started_again`, `nor_if_its_successor_runs_on_a_copy_of_its_folder` |
| A replaced machine reboots and locks its successor out, or keeps its bidders | lab | the `seats` tests |
| A worker stays with a control node that has been replaced | lab | `a_worker_leaves_a_replaced_control_node_for_its_successor` |
| An old disk passes for current while two cheaters, or two laggards, keep silent | control, lab, models | `one_old_disk_beside_two_cheaters_does_not_fork_the_log`, `three_old_disks_and_no_cheater_lose_no_saved_bid`, `a_wary_voter_contradicts_no_vote_that_it_has_forgotten` |
| Four old disks outvote a signer that is away | control, lab | `four_old_disks_do_not_fork_the_log_while_the_fifth_is_away`, `four_backups_that_are_restored_and_rebooted_lose_no_saved_bid` |
| A restarted voter forgets its lock | consensus, control | `a_follower_makes_no_quorum`, `operators_lose_their_disks_in_turn_in_a_storm`, `an_old_or_empty_disk_gets_no_grace_however_often_it_restarts` |
| Receipts from disks that are lost in turn | intake, client | `trap_receipts_from_disks_that_were_lost_in_turn_do_not_save_a_sheet`, `a_forged_receipt_and_a_superseded_one_do_not_count` |
| A worker gives receipts unknown to its control node, and its successor's empty disk passes for whole | lab | `a_shard_that_moves_is_rebuilt_even_if_nobody_said_that_they_served_it` |
| Two cheaters call a current disk old | intake, lab | `two_cheaters_cannot_deny_a_current_disk_its_grace`, `an_operator_that_restarts_comes_back_although_two_call_its_disk_old` |
| A sheet that is kept after the close slips into a book | intake | `a_late_sheet_is_not_booked_and_gets_a_receipt_only_if_the_log_counts_it` |
| Cheaters book a sheet that was made after the close, or by a revoked key | intake, models | the `late_bids` and `revocation` tests, `nor_is_it_however_late_the_sightings_come`, `nor_is_it_struck_when_its_party_is_revoked` |
| Cheaters give their sightings to one honest operator alone, so that nobody acks its book | intake | `an_honest_book_is_acked_although_nobody_else_ever_heard_of_its_sheet` |
| Those who acked restart to void every seal | intake | `holders_that_keep_restarting_cannot_keep_a_seal_out_of_the_log` |
| One honest sheet, repeated until it fills a book | intake | `a_book_that_has_a_sheet_twice_is_not_held` |
| Unsigned motions or forged seals, until the control node hears nobody | protocol, consensus, lab | `a_motion_without_signatures_is_not_judged`, `a_block_has_room_for_the_seals_of_64_shards_and_for_few_dear_entries`, and the example `overload` |
| One late sheet and a book of sheets that do not exist make every message expensive | intake | `a_late_sheet_and_a_book_of_phantoms_make_no_message_dear` |
| A friend bids while the log stands still | intake | `a_stalled_log_gives_a_late_bid_no_more_time`, and the traps beside it |
| A posting in another's name, or past its quota | protocol, intake | `a_party_is_named_as_a_parameter_only_by_its_own_signature`, `the_quotas_of_postings_and_the_administrators_listing_share_the_capacity`, and `over_quota` |
| Two cheaters drop or forge a posting, or close a round before it is listed | protocol, lab | `two_cheaters_can_neither_drop_a_posting_nor_forge_one`, `a_round_takes_no_seal_until_its_postings_are_listed`, `a_rounds_time_to_bid_counts_from_when_its_postings_are_listed` |
| Parties that send each operator other sheets take a round with groups past its budget | protocol, client, lab | `a_round_stays_within_two_quotas_of_each_party`, `a_client_signs_nothing_beyond_its_quota_even_after_a_lost_disk` |
| A poster of ever new keys of state slows every later round | protocol | `a_poster_of_ever_new_keys_cannot_make_the_state_grow_for_ever` |
| One sheet makes a worker search the listing once for each group | protocol | `a_group_keeps_its_first_auction_while_the_listing_grows` tests the index that replaced the search |
| A huge answer for each shard fills a bidder's memory | client | `a_full_frame_for_each_shard_fills_only_its_senders_room`, `a_claim_is_no_longer_than_its_shard` |
| One poster takes or blocks another's state | protocol | `the_loser_of_a_clash_of_state_keys_is_told_who_has_the_key` |
| Terms land on another posting, or on another version | protocol | `terms_count_only_for_the_very_posting_that_they_name` |
| Bytes that no client would bid | engine | `every_example_clears_whatever_bytes_are_bid` |
| Ever new host names, whose lookups take the disk's threads | host, control | `an_operator_with_ever_new_names_starves_neither_the_disk_nor_compute_nor_other_lookups`, `a_cheater_that_announces_ever_new_addresses_has_few_passed_on_and_its_last_is_heard` |
| Connections on every port, until no file can be opened | cli, host | `floods_on_every_port_stop_no_bid_and_no_result`, `running_out_of_descriptors_costs_time_and_stops_neither_the_disk_nor_a_listener` |
| A frame that swells when it is decoded | client, primitives | `a_reply_that_would_swell_to_many_times_the_largest_frame_is_refused`, `a_budget_counts_exactly_the_elements_of_lists_and_maps_however_deep` |
| A key for which anybody can sign | primitives | `a_key_of_small_order_is_refused_as_text_and_on_the_wire` |
| A thief with a removed device, two cheaters and a worker that lags | lab, models | `a_removed_devices_sheet_is_struck_and_no_registrar_gives_the_party_to_its_thief`, `a_change_of_key_keeps_saved_bids_and_shuts_the_thief_out` |
| A registrar that cheats | protocol | `a_cheating_registrar_takes_over_no_key_and_alters_no_profile` |
| A lookup that gives a secret winner away | client | `a_shipper_makes_the_same_lookups_whoever_has_won_in_secret` |
| A thief or a leaver that keeps all that it had | lab, protocol, models | `a_thief_and_two_cheaters_read_no_later_bid`, `a_second_newcomer_gets_no_seed_that_the_first_leaver_has`, `a_cheater_cannot_stay_in_by_rotating` |
| One kind of link passed off as another | host | `a_link_of_one_kind_carries_nothing_to_one_who_expects_another` |
