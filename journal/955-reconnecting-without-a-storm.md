# Reconnecting without a storm

## The problem
A profile of Region showed 18 million TCP segments where about 5 million are needed. Once answers took over 250 ms, every client repeated its questions to all seven operators, appealed, and dialled beside links that were alive.
Reading showed more of the kind, for a gateway that restarts under 25,000 bidders:
- Handshakes ran on the threads that read sheets and peers, and beyond 4,096 they displaced each other half done.
- A full gateway evicted a bidder, who dialled again. To find it, it searched all keys.
- A bidder came back through any gateway, and then moved home: two handshakes.
- A new link got every unsaved sheet at once, whatever `Busy` had said.

## Options
| | |
| --- | --- |
| Accept sockets slowly, and leave the rest in the kernel's queue | Rejected. The other operators' links use the same port, and after a power cut they must come first |
| Queue every bidder's handshake | Rejected. A bidder in a hurry dials again each second, since it cannot tell a queue from a lost packet, and P39 gives it 3 s |
| A reply "busy until" | Rejected. It can only be sent after the handshake, which is the cost |
| **Read the `ClientHello`, and queue 1,024 bidders for threads of their own. Turn the rest away** | Built. The link's kind is in the clear there. Being turned away is the signal to back off |

The client counts against its budget only the calls that reach the operator. One that nobody takes is free, and must stay quick for P39.

Timeouts follow the time that answers take. To feed that into the round trip would have been one line, but a round trip is remembered until the next probes, so a busy moment would have slowed the notice of a power cut a minute later.
It is kept apart, goes by the third slowest operator, and is forgotten after 5 s.

## What went wrong
- The move home read the budget before the welcome had reset it, and came 200 ms late. A test saw one sheet sent twice.
- The home's head start was given again to a home that was known to be silent. `a_bidder_that_loses_five_gateways_in_silence_finds_others_within_two_seconds` took 2.9 s until that was mended.

## Measured
`benchmarks/reconnect.py`, 12,000 parties and so 84,000 links, with all processes on one machine whose load was 60 to 150. The limit on open files there allows no worker 25,000.

| | all back, s | workers' CPU for that, s | KiB a link | idle CPU a link, µs a second |
| --- | --- | --- | --- | --- |
| as above, two runs | 13.4, 13.6 | 98, 104 | 22.5, 22.6 | 13, and 27 over a shorter span |
| no link keeps its welcome, and a probe lends the link to the door, one run | 17.6 | 78 | 17.7 | 17 |

No link was missing. The old design was not run, and the changes were not timed apart. The idle figure shows no gain from lending. The benchmark's window is closed by hand, so it may not have had a beat at all.

## What is left
Within 30 s of a close, and in a window that is closed by hand, an appeal is still repeated each second. Workers forget early appeals as the rush comes near, and must have them again within 2 s.
A new process does not know its home, so it makes two handshakes. Idle bidders probe as often as they did.
