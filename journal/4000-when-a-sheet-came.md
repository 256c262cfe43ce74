# When a sheet came

## The problem

[Starved workers still refused timely sheets](3020-lag-is-no-outage.md#what-is-left): 385 in `overload.py`, and 572 in `region-burst`. Reading the path of a sheet gave four causes.

| cause | why no test had seen it |
| --- | --- |
| The kernel knows only when a link's *latest* bytes came. Any request after the close made all that was unread before it late, and every client asks for its results | The simulator knew each frame's own time |
| The sweep read only the door's links. A link with a question, a long frame, 64 KB of sheets or no room was with its own task, and the last word did not wait for that | The tests' links brought one sheet each |
| A frame that had been read in time, and waited behind another, got its age from the socket when its turn came | The simulator reads one frame at a time |
| A socket held 110 KB. The rest waited in the bidder's machine until the worker read | The simulator's holds 4 MB |

## Options for the time

| option | verdict |
| --- | --- |
| `SO_TIMESTAMPNS` | Tried on loopback. A packet and another 200 ms later were merged while unread, and both had the later time |
| A grace after the close, or the time of a link's first unread byte | Either lets a bidder send after the close |
| A filter or a capture in the kernel | It would be exact, and needs privileges that a worker should not have |
| Ask every socket once, at the close | A pass over 12,500 takes long enough for the next request to come |
| Clients keep quiet after the close | They know the close only by their own clocks. One that is fast would hold timely sheets back |
| **A thread that only notes how many bytes have come** | Chosen. From 1 s before a close until 1 s after it, it asks an `epoll` of its own every 5 ms, and `FIONREAD` for each socket that has had news. A read stops at the next such mark |

`TCP_INFO` has a count of bytes too. But that includes urgent data, which a read skips, so a bidder could have bought marks for bytes that it had yet to send.
Each step is ordered so that a pause between two makes bytes later, and never earlier.

## The sweep

Each link that the door does not have now says up to which moment its sheets have been let in. A sweep wakes those links, and ends once all are beyond its own moment.

That must not let a bidder put off the seals, which would give cheaters time to choose among sheets. So a sweep waits for 4,096 frames of a link at most, and not at all for a party that has overdrawn its allowance.
A party could also have filled its room with questions about old rounds, which a cold store answers slowly. So sheets of open windows have room for one request of their own, and other sheets that lack room are put off.
No message changed, and the rule is the one that `tails.rs` models: the last word follows all that came in time.

**Deleted:** a starved worker's taking no sheets in the last 1.5 s.

## The buffer

`SO_RCVBUF` is capped at 208 KB by default. But Linux enlarges the buffer for a large `SO_RCVLOWAT`, and keeps it when that is taken back. With 1 MiB, an unread socket took all of 2 MB, where it had taken 110 KB.

## The client

It holds nothing back but for its own flush, which keeps it from signing one version twice. Two things still need an answer from the workers before a sheet can be signed: a process's first range in a round,
and an auction that it has not looked up. With workers 3,000 times slower, bids for such auctions that were due up to 1 s before the close left too late.

## What is left

A worker whose whole process stands still has no marks for that time. If three operators' workers do so across the close, for too short a time to be an outage, a request after the close still makes earlier sheets late.
The same holds for as long as the kernel keeps the thread itself waiting. `it_does_so_in_a_process_that_stands_still` in `host` is expected to fail. The simulator does not model this.

A frame that came over QUIC, or through a sibling, has the time at which it was read.
