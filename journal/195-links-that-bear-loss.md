# Links that bear loss

## The problem
With one packet in a thousand lost, and Linux's usual Cubic, a round of `lane` took 49 s on eight machines. We saw it again: 931b3e5 took 45 s with two
dead, and with two lying it had no result after three minutes. Cubic takes each loss for congestion, which leaves a link about 7 Mbit/s.

Better congestion control is only half the cure. A round is 30 exchanges, and each waits for every packet on twenty links. At 1%, nearly every
exchange loses one, and waits a round trip or two for its retransmission.

## What we tried
Seven operators of 4 cores, 60 ms apart, two lying, three rounds of 30 s, one run each. The figure is the median wait from the close to a verified result.
The machines' traffic goes through tunnels that use their own cores, and each row ran on whichever set of machines was free. All rows build at c5786fd, behind a switch.

| transport | no loss | 1% lost |
| --- | --- | --- |
| TCP that asks for BBR, where the host allows it | 1.9 s | 12.0 s |
| QUIC, Cubic that ignores stray losses | | 3.6 s |
| QUIC, the library's BBR, with parity | | 2.5 s |
| **QUIC, Cubic that ignores stray losses, with parity** | 1.9 s | **2.0 s** |

With no loss, a worker took 7 to 12 s of CPU a round on TCP and 9 to 14 on QUIC, and a control node 0.5 s against 1.1. At 1%, QUIC sent 295 to 446 MB a round without parity.
The final figures are in [performance](1192-earlier-figures.md).

## Parity beside a reliable stream
The stream goes over QUIC as usual, and Reed-Solomon parity for each block of it goes in datagrams. The receiver reads the stream out of order, and fills its gaps.
So retransmission, flow control and order stay the library's, and the probes of [journal 131](131-queues-and-slow-start.md) still work. Parity that fails costs only the
wait that there would have been anyway. Its amount follows the link's measured loss: about 1% of a long block on a clean link, and 10% at 1%.

Sending everything in datagrams would halve the parity, since a lost packet would spoil one symbol and not two. We did not build it: reliability would then be ours.

## A link starts on TCP
We first meant to try QUIC and fall back to TCP after a timeout. Starting on TCP and *moving* needs no timer, and gave three things for free. A blocked UDP port
delays nothing. A killed peer is still noticed at once, from its kernel. And the UDP port need hold no handshake with a stranger, since the TCP session yields a ticket.
A bidder's link moves only after a burst of 16 KiB, so 600 shippers cost what they did. Links within one machine never move.

## The window, three times
| controller | 4 MB socket buffers | Linux's usual 208 KB |
| --- | --- | --- |
| Cubic that ignores stray losses | 1.9 s | **14.5 s** |
| grows by an eighth in a round trip | | 2.9 s |
| the same, and a thread that only empties the socket | 1.8 s | 2.3 s |

A small buffer overflows whenever the reader is late, which loses a run of packets. That looks like congestion, and Cubic needs seconds of full use to win its window back.
These links are in full use for a second in ten minutes. So the controller is our own hundred lines after all, though we had meant to use a library's.
The third version also stops growing when round trips get longer. At 100 Mbit/s that cut the packets lost from 5% to 2% or less.

It is less polite than Cubic: it does not back off for losses under one in sixteen. We have not measured what it does to TCP on a shared link.

## Three things that were not the transport
- **Proven cheaters took a third of the link.** A named operator now gets no vectors until a stream has ended or stalled for a second. Leaving it to ask for them, our first try, saved no bytes: it asked at once.
- **At 100 Mbit/s the compiler chose narrow gates**, 129 exchanges and 8.1 s. The threshold for wide ones dated from when unused products were thrown away. It now takes 54.
- **A mend for memory had added a second to every round.** It set 192 MiB aside, so that seven of the eight streams fitted, and the eighth waited for the first.
  No test saw it. Room is now set aside for the batches that a round really has.

A product's price of 8 in place of 24 gave 1.61 and 1.64 s against 1.68 and 1.72 s, for twice the bytes in the round that fills the stock. We kept 24.

## Wrong guesses
- **We added a way to exhaust a worker's memory**, which [an independent attack](192-attacking-quic-quotas-and-the-report.md) found. The library queues packets for each connection without a bound, and the
  receiving thread removed the only brake. We cannot see those queues, but we run their tasks, and a finished poll has emptied one. So the socket was not read more than 16 MiB ahead of the
  earliest unanswered wake. The same flood then took a process from 23 MiB to 34, where it had taken it to 1,501. But that let one slow connection stop all the others,
  and [an inbox for each link](198-an-inbox-for-each-link.md) has replaced it.
- An idle TCP connection with a limit on unacknowledged data dies when *one* keep-alive probe is lost. That is our reading of why, at 1%, links timed out within minutes once their frames had moved to QUIC. The limit is now lifted at the move.
- We expected the way to the bidders to shrink to one hop. The last carrier still has its results 150 to 250 ms after they are computed. All 640 bidders share one machine of 8 cores,
  which may explain much of that. We did not confirm it.
- The first window is 1 MiB. On lines of 5 Mbit/s that lost 40 to 90% of the packets, and we have not tried to mend it.
