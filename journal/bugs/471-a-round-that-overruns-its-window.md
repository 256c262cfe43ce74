# Quotas were admitted with which a round overran its window (finding 171)

**How it showed.** It was listed among the limits, and a developer turned it into a test. With the default quotas of Tidewater's parties, the largest round of `market` was forecast to take 528 s at 60 ms, in a window of 600. A forecast can be 40% low,
and no run has timed that round. The administrators got a warning. Bidders that used up their quotas in every round would have made results later and later.

**Cause.** The budget for time bounded one auction. Quotas are not pooled, so that no party can cost another a bid, and they added up to some 30 times Tidewater's burst.

**Mend.** `admin admit`, `limit`, `schedule` and `circuits` refuse a change after which the largest round may not fit, unless it makes that round shorter. They give the figures and the options to change, and allow 30% more than the forecast, as the warning did.
Default quotas are cut until they fit: the slots to half a window for one auction, and then the bids, a tenth at a time, of the roles that have the most in all.
Tidewater at five times its load still fits them under all four rules, at 60 ms and 600 s.

**What it does not cover.** A forecast that is 40% low can still overrun. To allow for that was tried, and left the busiest shipper 61,698 bids of the 74,385 in its burst under `market`.
The log cannot make a forecast, so the check is the administrators' command's. Two changes that are enacted side by side can each pass it, and then get a warning.
A period under 60 s is held to 60 s, as the time of an auction is. `up`, `demo` and `run` make no such check. The rounds that are open keep their quotas, and may get newcomers on top.
The round that is forecast has the largest auctions that the slots allow, and nothing shows that many small ones are never dearer.

**Cost.** Default quotas are lower where a window does not pay for them. To start the clock or shorten the period may take an `admin limit` first.

**Tests.** In `cli`: `no_round_within_the_default_quotas_overruns_its_window`, which failed before, `quotas_that_could_overrun_the_window_are_refused`, `so_are_a_period_and_a_network_with_which_they_would`
and `and_the_defaults_that_are_cut_for_ten_minutes_among_distant_operators`.

**Later.** The margin [now covers a forecast that is 40% low](../1130-one-account-of-time.md), and the burst still fits.

**Still open.** This test in `cli` is expected to fail: `changes_that_are_enacted_side_by_side_keep_a_round_within_its_window`. No mend was tried. Each motion would have to name the state of the ledger for which it was checked.

It was found by a developer, while going through the exceptions in the limits.

## Side by side, mended but for two cases
An approval stands for 100 rounds, and `admin approve` made no check at all. So "side by side" could mean most of a day apart.

| option | verdict |
| --- | --- |
| Each motion names the state for which it was checked | Not built. Of two admissions that wait, one would die, and an administrator who comes late would make another motion |
| Control nodes make the forecast, as they check room | Not built. It closes the gap, but puts seconds of forecasting into every node's approvals, and would refuse what `run` and the benchmarks admit on purpose |
| **The command checks against the motions that its own operator has approved** | Two quorums share an honest operator, which sees the first motion when it is asked for the second. No node changes |

The command tries the waiting admissions and listings together, with each choice of one waiting limit, period and network or none. `admin approve` makes the same check.
An administrator who speaks for a quorum checks against the ledger alone, since it would have to take the list of waiting motions from whichever operator answers first.
The tests are in `limits::tests::side_by_side`, and `an_administrator_who_has_approved_a_short_window_approves_no_quotas_for_a_long_one` runs the commands.

**Still open.**
- One administrator gives both commands at once, or speaks for a quorum and gives the second while the first still waits. The test above stays an expected failure, since it asks the ledger to refuse.
- A registrar's budget is checked when it is given, and later changes do not count what is left of it. We found that while reading for this mend. `a_window_stays_long_enough_for_those_whom_the_registrar_may_still_admit` is expected to fail.
  To count it, the defaults and the pool must count it too, or the next plain `admit` is refused.

Both cases were mended later, as findings [1464](1464-changes-side-by-side.md) and [1466](1466-a-registrars-budget-takes-time.md).
