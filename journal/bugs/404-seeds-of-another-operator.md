# A worker took another operator's seeds, and panicked (finding 104)

## How it showed
A change of schedule made seed 1 of the fuzz test garble the operator's number in a `Feed::Seeds`. The worker panicked when it began to compute: "the seeds are this key's".
Only an operator's own control node can send that.

## The cause
The worker checked that the seeds decode, and not whose they are, nor that they are of the epoch that the feed names.

## The mend
It checks both, and stops with an error as it does for another cluster's ledger.

## The test
`garbled_frames_within_an_operator_may_stop_it_and_harm_nobody_else` showed it, and passed with the mend under the same schedule. It reaches this place only under some schedules, so `a_worker_stops_on_another_operators_seeds` in the lab aims at it.
