# After a backlog a round is open for 30 s (finding 97)

This is open. Closes that catch up with the schedule are a least time apart, and only two rounds are open at once. So each takes bids for 30 s, whatever the period.

The test `a_backlog_leaves_each_round_half_a_period` shows it, and is expected to fail.
