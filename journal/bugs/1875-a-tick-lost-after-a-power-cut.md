# 1875: Workers lost a tick after a power cut

**Found by** a review of changed tests, which put an old limit back.

**How it showed.** In the simulator, seven operators whose administrators vouch took 9.55 s to a result, against a limit of 9.5 s. After other mends the same run took 9.45 s. We did not find out which of them did that.

**Cause.** Of those 9.45 s, 5 s are the wait to be named and 4 s the time for bidding. The rest passes in the workers' ticks of 100 ms, so a small shift costs or gains a whole one.
When all have rebooted, a worker must hear each peer twice (rule W4), and it asked only at its ticks. So recovery took two.

**Mend.** It asks again as soon as all six have answered once. The double collect needs only the order of the questions, so it counts those, and no longer ticks. No message has changed.

**Test.** `seven_whose_administrators_vouch_need_no_more_than_one_grace_period` (lab) now takes 9.35 s, and is an ordinary test again. Since it had come to pass without the mend,
`after_a_power_cut_the_second_collect_waits_for_no_tick` (intake) holds the cause.
