# Control nodes' heartbeats on one beat

A control node's own logic is about a tenth of its processor time. The rest is waking up: in each period, for six heartbeats, six echoes and six standings, all at different moments.

`namespaces.py no-loss --fault lying` on a busy machine, in separate runs:

| | CPU-seconds of seven control nodes in a round of 60 s |
| --- | --- |
| 5a4d5fe7 | 24 to 29 |
| [links stay on TCP](845-short-frames-stay-on-tcp.md) | 6.1 to 7.4 |
| the same with one light thread (not kept) | 7.8 |
| heartbeats at multiples of the period on the wall clock, written without waking the link's task | 4.8 to 5.1 |

The two parts of the last row were not measured apart. No period changed, so nothing is noticed later than before.
Going further would take fewer messages, such as one heartbeat for both the log and the standings. We did not try that.
