# Alerts, a dashboard and a release archive

## The problem
The runbook had a table of twelve expressions that nothing had ever evaluated. No metric said how long bidders wait, how full a disk is, whether the cold store works, or who runs which release.

## The waits
Timing every sheet would put a map of ids on the busiest path. A shard times one sheet in 50 ms, from its arrival to our receipt. So the histogram weighs moments, not sheets, and a rush counts for less than its share.
The wait for results runs from the worker's own close of a shard to its certified results. Both are on the monotonic clock, and neither is sent to anybody.

## The rules
Three of the old expressions were wrong as alerts. `log_pending_entries > 0` and `agreed_rounds > published_rounds` hold all the time in a cluster that is merely busy, so both now also ask that nothing has moved.
`sum(peer_voting) < 5` always holds with four operators.

Each alert has a promtool test, in which it is silent for an hour and then fires. The drill holds every name in the rules and the dashboard against what real nodes serve.

## What went wrong
- All those checks passed while both histograms lacked their `+Inf` bucket: we had guessed that the library writes the largest float so. A real Prometheus beside the drill gave NaN for every quantile.
  A unit test for it had been written and not run. The drill now looks for that bucket too. After the mend, Prometheus gave a value for both waits.
- conda-forge's Prometheus has no promtool. Debian 12 has it only in the server's package, so CI unpacks that without installing it.

No Grafana could be had, so the dashboard's queries have been run and its layout has never been seen.
