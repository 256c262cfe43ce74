# Links to live peers were ended (finding 310)

**The problem.** Every link had `TCP_USER_TIMEOUT` of 15 s, so that a connection would not back off for minutes in a partition. We took it for "no acknowledgement for 15 s". tcp(7) says more, and both
cases were reproduced on loopback, with a socket filter for the lost packet:

- A peer that is alive and reads nothing for 30 s had its link ended with `ETIMEDOUT`. A gateway does just that to a party that is in debt, and a busy node to a peer whose share of a queue is full.
- An idle link was ended by one lost keep-alive probe, since by then it has been silent for over 15 s.

It also ended any link whose round trip is over 15 s, which is part of [292](592-no-link-over-a-long-round-trip.md).

| option | against |
| --- | --- |
| No timeout | After a partition of a minute, TCP can stay idle for up to another minute |
| Set it only while there is something to send | That saves the idle link, and not the one to a slow reader |
| Heartbeats on every link | A reader that has stopped does not answer those either, and 100,000 idle bidders would wake their gateways |
| `TCP_RTO_MAX_MS` | Linux 6.15 and later only |
| **Read `TCP_INFO` every 2 s while something is undelivered** | A task and a system call for each busy link, and a dependency on `nix` so that we need no `unsafe` |

A connection now ends when three retransmissions or window probes in a row have had no answer, and the kernel means to wait 12 s or more for the next. A slow reader answers its probes.
On a near network that is the 13 to 17 s that it was, and on a far one it grows with the round trip by itself. Keep-alive probes are counted by the kernel alone: twelve, 5 s apart.

**Tests.** Four in `host::real::delivery`. The two of live peers fail with the old option put back, and the two of partitions show that its purpose is kept.

**Cost.** An idle link to a peer that has vanished ends after 120 s, where it was 62 s. A link whose peer vanishes after it has read nothing for a while ends later, since window probes back off too.
The cost in processor time was not measured. It is at most one timer and one system call for a link in 2 s.
