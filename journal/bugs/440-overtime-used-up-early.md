# One heartbeat used up a shard's overtime (finding 140)

## How it showed
A close had been put off by five minutes, as a long outage does to the rounds that were not yet open. One cheater sent one heartbeat at the start. An outage of the last 10 s before the close then moved nothing.

## The cause
It is a sibling of [407](407-overtime-outlived-its-schedule.md). Overtime is the time in which a worker is in touch and takes bids past the scheduled close. Workers are in touch only while they send heartbeats, which as a rule begin just before the rush.
But a worker that hears one answers it, so all began five minutes early, and had used up their 45 s long before bidders were due.

## The mend
Time counts as overtime only within a least time and 10 s of the close. That covers all of a shard's own moves, unless the log is slow.

## The test
`an_early_heartbeat_does_not_use_up_the_overtime_of_a_close_that_is_far_off`, in the intake's `broken_rush`. It fails without the mend.

## What it cost
Nothing. A cheater can still have 25 of the 45 s counted before the first outage, where 17 are with no cheater.

It was found by a developer, while working through the leads about intake.
