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
and an auction that it has not looked up. With workers 3,000 times slower, bids for such auctions that were due up to 1 s before the close were refused, and with the listing read none was, even at 12,000.
`and_their_carriers_have_yet_to_look_the_auctions_up` is expected to fail. A device that must first take the range over from another lost requests of up to 1 s before the close on real processes.
Two such devices also outbid each other's appeals 30 to 60 times a second during an outage, since `attempt.rs` appeals anew at once. A random, doubling pause should end that, and was not built.

## Figures

Three alternating runs on 32 cores, before (aaab1635) and after. The later build also had the changes of [4001](4001-cuts-and-backlogs-under-overload.md), and no close moved in any run.
Disks were in memory. `overload.py --rate 35000 --seconds 10` had all nodes on two cores, and ran beside the start of `region-burst`. Only the last burst was checked by the oracle, which agreed.

| | before | after |
| --- | --- | --- |
| `region-burst`: sheets refused | 543; 0; 533 | 0; 0; **1,793** |
| of those, handed to the link over 100 ms before the close | 2; 0; 1 | 0; 0; 177 |
| bids unsaved, of 6 million | 44,883; 0; 40,153 | 0; 0; 48,524 |
| results, s | 7.1; 5.9; 6.3 | 5.9; 5.8; 6.8 |
| seconds for which the host withheld the cores, in all | 25; 6; 7 | 36; 6; 215 |
| `overload.py`: refused, though noted as sent before the close | 522; 599; 420 | 222; 642; 409 |
| their longest lead, s | 1.31; 0.65; 0.63 | 0.36; 1.25; 1.07 |

**These do not show the target of none, nor any clear gain.** In both benchmarks one process plays all the bidders, and it was itself behind. Every refused sheet of the burst was due over 250 ms before the close, and all but three left later than that.
That process also holds each frame for its 30 ms of distance. In `overload.py` the clients sent 9,000 to 26,000 of the 35,000 a second.

A client notes a sheet as sent just before it writes it. So we looked at when each party with such a refusal next sent anything, in one smaller run of each build on a crowded machine.
Before, 266 sheets of 34 parties were refused, and four of the twelve earliest parties had sent again before the close, so those sheets had been written. After, it was 51 of 13, and none of the twelve had.
That fits a client that lost its core between the note and the write. It is no proof, since no packet was traced. An independent run with only the nodes starved refused nothing that a party with one folder had sent over 0.02 s before the close.

## What is left

A worker whose whole process stands still has no marks for that time. If three operators' workers do so across the close, for too short a time to be an outage, a request after the close still makes earlier sheets late.
The same holds for as long as the kernel keeps the thread itself waiting. `it_does_so_in_a_process_that_stands_still` in `host` is expected to fail. The simulator does not model this.

A frame that came over QUIC, or through a sibling, has the time at which it was read.

**Later.** Such a standstill now [moves the close](5130-five-must-receive-in-the-last-second.md), and the simulator models it.
