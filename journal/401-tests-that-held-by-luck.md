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

## A wrong guess
We took the first test to fail because the leader proposed before all seven entries had come. It failed as often when every message took the same time.
