# A power cut that nobody hears

A machine that loses power closes no connection. A bidder that is only waiting for a result then hears nothing, and asked again
at pauses that grew to 64 s. We had seen this on real machines, and listed it as a limit. Neither of our tools could show it: the
kernel closes the sockets of a process that the lab kills, and the simulator told every peer within 5 s. So the simulator got
`crash_silently`, and the lab the fault `blackout`. Both also imitate how TCP backs off, which turned out to shape the design.

## Options
- **Every bidder asks every operator each second.** Simple, but it is twelve times the traffic of what we built, all the time.
- **Be eager from the scheduled close on.** It costs nothing until then, but a window that is closed by hand has no such time,
  and a schedule can change.
- **Ask one operator every two seconds, each in turn.** Built. If it is silent, or says that the window has closed, the bidder calls
  the roll of all seven, and repeats its question each second. This also mends the case where the links stay up, and a worker behind the
  gateway has forgotten who was waiting.

A waiting bidder costs each operator less than one small answer in ten seconds, which a test holds it to. We have not measured that
in CPU time. A bidder that waits for nothing sends no probes.

Asking is not enough. A write into an outage is resent after 0.2 s, then twice as long each time, and later writes queue behind it. So the
reset that would end the connection can come 6 s after the machine is back. We first meant to drop a link that is silent for a second or two.
But a link that carries a large upload, or leads to an overloaded gateway, is silent too, and dropping it throws away its queue again and
again. Instead, while no quorum answers, the bidder dials a second link and asks the gateway how many it has. It switches only if the answer is one.

## Before and after
Real processes on a busy machine, 640 bidders, `--window 60 --fault blackout:all@0.005+3`, one run each. The times are from the first bidder
that had its result.

| | median | 90th percentile | last | bidders over 3 s |
| --- | --- | --- | --- | --- |
| before | 0.02 s | 43.8 s | 50.2 s | 190 |
| after | 0.08 s | 0.13 s | 0.15 s | 0 |

Our first pair of runs cut the power 0.2 s before the close, and gave 51.0 s against 0.03 s. That flattered the change: the second run also had
the [move of the close](120-an-outage-moves-the-close.md), which gave its bidders 17 s more to reconnect. In the pair above no close moved.

In the simulator, over eight combinations of waiting time and outage, the bidder is at most 3 ms behind the cluster. Before the change the
second of them already failed, at 4.2 s.

## A fault in the simulator's own bookkeeping
The new timers shifted every schedule, and seed 6 then hung, with two of four operators out and no grace period. That is more than the
simulator is meant to allow. A control node had crashed with a status still on its slow way, and the simulator took that `Ready` for the
new process's, and wiped a second operator. It now confirms on a new link, which no earlier process can answer.
