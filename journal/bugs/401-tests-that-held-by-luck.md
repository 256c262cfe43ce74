# Tests that held by luck (finding 101)

## How it showed
Any change of behaviour gives every simulation another schedule. Seven tests passed only under some schedules, and one planted bug was missed under 7 of 25.
The QUIC tests failed about once in 100 runs. So CI could refuse a sound change. None of these failures broke a promise.

`BULKHEAD_SHUFFLE=N` now gives each simulation another schedule, so this can be tried without a change.

## Causes and mends
No assertion was dropped. Where a test raced with something that it is not about, the race is taken out.

| test | cause | mend | schedules that fail, before and after |
| --- | --- | --- | --- |
| `seven_entries_at_once_take_one_view_and_then_all_is_still` | In the very first view, a certificate can overtake the next leader's first vote. Simplex then passes over that leader as inactive | One block is ordered first | 19 of 40; 0 of 100 |
| `an_operator_that_starts_an_epoch_late_still_hears_what_was_said_in_it` | A heartbeat between two epochs says that the next leader does not vote, so its view is given up | Such heartbeats are lost. The test still fails if early frames are dropped | 4 of 60; 0 of 100 |
| `the_verifier_refuses_blocks_that_are_cut_anywhere_but_at_the_end_of_their_epoch` | It took the certified descendant to be of the very next view | It expects the view that the descendant has | 5 of 40; 0 of 60 |
| `peers_show_an_old_disk_the_votes_that_it_forgot_and_a_current_one_none` | The operator may cast no vote after its backup | It orders until that vote has been seen | 1 of 40; 0 of 60 |
| `a_healthy_committee_proves_nothing_and_sends_nothing_twice` | The answer to a greeting counts vectors that are on their way | It waits for the greetings | 18 of 40; 0 of 40 |
| `a_shard_that_moves_is_rebuilt_even_if_nobody_said_that_they_served_it` | The worker was cut off before it had connected | It waits for that | 4 of 30; 0 of 30 |
| seed 316178 | Its faults can hold up all 35 windows, and the deadline took no account of the least time that each is then owed | See below | 17 and 29 failed, and now pass |
| the planted bug `own-clock-alone` | Its check needed a report to win a race to the log | A test of one intake, with no race | |
| the planted bug `gate-of-constants` | Its check drew unseeded cases | The cases have a fixed seed | |
| `host`'s `quic` tests | They took a free TCP port's UDP twin to be free | They look for a port that is free for both | |

## The simulator's deadline
This is the one limit that was changed, because the test was wrong. It gives a run 180 s after its last close, of which a quarter is for faults that have not ended. But a window that was held up is
*promised* its least time, and a second for the move. Seed 316178 can have 35 such windows, which must stay open for 164 s. So the test could ask for what the promises forbid.

A run now gets the longer of two times: the 180 s, or that quarter and the time that is promised for the windows which had no result at the last close. The second is longer only if over 135 s are promised,
so every other run has the old deadline. Past the 180 s, some bidder must also get a new result every 10 s. The ledger's moved closes play no part, so a close that runs away still fails.

Our first replacement added the least times of *all* windows to the 180 s, whether or not they were held up. That was looser than it had to be, and is gone.
We also tried the old deadline again: the seed failed under 3 of 40 schedules, and the one that we read had only its last window left.

An independent review agreed that the old deadline was wrong, and found the new one looser than it need be: that seed gains up to 29 s. It proposed to count the promised time from the real end of the faults.
We tried that, and it failed under the seventh of 13 schedules with nothing amiss. There the faults ended at 265.5 s, and the last result came at 441.4 s. Each stage's least time begins only once the stage before has been cleared,
on lossy links, and that bound leaves no time for clearing. So the deadline above stays.

## Other tests that had to change
The same review went through every test that the later mends had changed. It found seven weaker than they had to be, and those are now as follows.

| test | why it changed | how it is as strict |
| --- | --- | --- |
| `workers_with_little_memory_get_the_same_results` | Since [124](424-old-disks-vouched-for-each-other.md), two that reboot while a third is away wait | Both lose power, as at first, and one is vouched for |
| `three_operators_that_cheat_or_are_on_copies_lose_no_saved_sheet` | The same | One sound signer returns, as at first. The second returns only where two copies must wait for it |
| `six_that_are_back_from_a_power_cut_go_on_once_five_have_been_vouched_for` | The same | It has its first seed and its assertion on the grace period. That views are abandoned is asserted only of seven, since six no longer go on in that way |
| four tests in the intake's `sightings` | Since [121](421-a-close-by-hand-that-was-missed.md), a sighting may wait for a roll call | Each runs with a clock and without |
| `long_lot` | The run could end within the 10 s that the script allows for reading the log | It has a fourth round, and every other wait must still end with the third |
| `no_random_source_rule_takes_more_exchanges_than_its_price` | Since [130](430-a-recipient-was-sent-dropped-bids.md), few of its rules leave a recipient any work | Each rule runs as it was, and again with such work |
| the planted bug `wary-with-a-bare-quorum` | Its line changed | It plants the one bug that it did |

`a_reboot_while_two_are_away_waits_for_a_word_that_is_good_for_one_start` and scenario 120 now end by bringing back all seven, which is 124's cost too. The control tests' stand-in for a worker reports on every second tick,
and not on ticks that are even-numbered frames, which may be none. `a_recipient_that_finishes_a_whole_table` switches off the check into which 130 merged its own.

`one_wrong_clock_and_two_cheaters_do_not_choose_the_new_close` drew random jumps of clocks beside its script's wrong clock, and failed when that made two honest clocks wrong, which no promise covers. It now has only the script's.
An independent review found the old test wrong, and the new one as strict for its claim. It noted that jumps of the cheaters' own clocks went with the others.
Those are back, and so are those of honest clocks once the script's is right again. `clocks.rs` is as it was, and could meet a second wrong clock in the same way.
The tests in `false_offer` and `recut` now assert that their cheater did play its trick.

## A later review
An independent review read the tests that the mends of [136](436-a-reloaded-page.md), [171](471-a-round-that-overruns-its-window.md), [172](472-a-slower-network-keeps-the-slots.md) and others had changed. No seed or limit had been loosened.
It found one trial broken, six places weaker, and one function without a test.

| test | what the review found | what it is now |
| --- | --- | --- |
| the trial `planted-prices`, and the plant `frames` | Its proof that the capture works was a price in the clear on the agent's port, and there is none any more | A header is the proof. The packets must now lack the price in decimal too |
| the floods of `bad_requests_harm_no_agent` | They no longer reached the port | Each goes to the socket and to the port. A sound message of 17 MiB must be refused, which fails without the port's limit |
| its damaged messages | There were 500 for 1,500, a 500 inside an answer passed, and one damaged serial could keep all later changes from being read | There are 1,500, whose answers must have five statuses inside them and no 500. Another 500 with damage anywhere in the plaintext come last |
| `an_agent_loses_nothing_to_crashes_and_logs_no_bid` | No price went through the port | Two do, and it fails if the plaintext is traced. The log must also lack every token and key |
| three tests of the page | Two looked for digits in ciphertext, and one took any error for a refusal | A stranger's messages are decrypted, and must be reads. Another site must get no answer. They fail with a page that sends the bid, and with no check of the origin |
| `no_round_within_the_default_quotas_overruns_its_window`, `quotas_that_could_overrun_the_window_are_refused` | They asked the mend's own function, which adds no margin to the bound on one auction | They ask the old check too, word for word |
| `an_auction_stays_within_its_time_after_a_move_to_a_slower_network` | Its period had gone from 600 s to none, and its old motion was still enacted | It runs with both periods, and the old motion must be refused |
| `a_receiver_tells_how_much_of_an_unfinished_frame_has_come` | Only the simulator's count of [200](500-a-shared-slow-line.md) was tested | A relay holds back part of a frame on a real link. It fails if the count stays at zero |

One of these failed on the system as it was: the ledger enacted a move to another network that named no bound on an auction. It now refuses that.

`planted-prices` also failed once by itself, when a worker removed a journal while its folder was being listed. The search now passes over a folder that has gone.
After that, it and `strangers-at-the-agent` passed, and the plant `frames` was as due. `no-token` and `frames-in-the-log` were caught before that change. The trial still sends no price through the port, since Python has no AES-GCM of its own.

## A wrong guess
We took the first test to fail because the leader proposed before all seven entries had come. It failed as often when every message took the same time.
