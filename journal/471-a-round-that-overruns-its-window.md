# Quotas are admitted with which a round overruns its window (finding 171, open)

**How it shows.** It was listed among the limits, and a developer turned it into a test. With the default quotas of Tidewater's parties, the largest round of `market` is forecast to take 528 s at 60 ms, in a window of 600. A forecast can be 40% low, and no run has timed that round.
The administrators get a warning. Bidders that used up their quotas in every round would make results later and later. No bid or result is lost.

**Cause.** The budget for time bounds one auction. Quotas are not pooled, so that no party can cost another a bid, and they add up to some 30 times Tidewater's burst.

**What is left to try.** Cut the capacity down to what a period pays for, as is done for the disk. Quotas that fit would have to be chosen for each party, since equal ones could refuse the busiest carriers' honest bursts.
Until then, lower `--bids` until the warning goes.

**Test.** `no_round_within_the_default_quotas_overruns_its_window` in `cli` is expected to fail.

It was found by a developer, while going through the exceptions in the limits.
