# After a backlog a round was open for 30 s (finding 97)

## How it showed
With a period of 90 s, round 0 took nine minutes to clear. The rounds behind it then took bids for 30 s each.

## The cause
Closes that catch up with the schedule were a least time apart. That suits a round that has been open all along. But only two rounds are open at once, so every later one had two least times in all, whatever the period.

## The mend
After a move for an outage, the windows of a round that was not yet open close half a period apart. Moves for late results are as before, and so is every period of up to 30 s, whose least time is half of it.

## The tests
`a_backlog_leaves_each_round_half_a_period` in the lab fails without the mend. `after_an_outage_the_rounds_that_were_not_open_close_half_a_period_apart` pins the sum.

## What it cost
To catch up now takes about as long as the delay was, where it took 15 s for each window that was missed. `admin schedule` skips that.
