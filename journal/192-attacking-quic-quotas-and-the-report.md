# Attacking QUIC, the quotas and the report

An independent attack on the new transport, on [quotas](165-a-quota-of-ones-own.md) and [memory](166-memory-is-a-ceiling.md), and on [`explain`](170-each-release-as-data.md).
All figures are from unoptimised builds, over loopback, on a machine with far more work than cores.

## A flood of packets fills memory
This was [mended afterwards](198-an-inbox-for-each-link.md), in a way that is not among the options below.

quinn hands each packet to its connection through a queue without a bound. Our receiving thread fills that faster than a light thread decrypts. A peer needs only
a connection of its own, so any admitted bidder will do, and so will whoever can copy one of its packets. A relay that repeated one packet of 37 bytes 3 million times a second
took the process from 7 MiB to 1,501 in 5.8 s, where we stopped it. On TCP the kernel's window would have slowed the sender. Packets that are dear to
process should need a far lower rate, but we built none. The options were weighed on paper only:

| option | why not, or not yet |
| --- | --- |
| Count packets in and out, for each address | A packet with the right connection id joins the queue from any address, and forged ones would get an honest address blocked |
| Run the connections on the receiving thread | It bounds the queue, but one bidder's packets then crowd out the operators' |
| Keep bidders on TCP | It leaves the attack to cheating operators, and gives up what QUIC does for a busy bidder |
| Bound the queue in quinn, and drop what does not fit | The right mend. It is small, but belongs in the library |

## What broke, and is mended
| what happened | cause | mend |
| --- | --- | --- |
| A link that was closed lost its last frames, even those that had gone over TCP | Whichever of the two connections ended first took the other with it. `Sender::close` promises otherwise, and the simulator keeps that promise | The writer ends its stream and waits for the peer to close. A peer that leaves no longer makes us discard what is unread on TCP |
| One bidder's 4,000 datagrams of one byte held 242 MiB | Nobody read datagrams before the stream began, or while the reader was busy. quinn counts them by length, but each keeps the whole batch that the kernel delivered it in | They are always read. The same attack now takes 1 MiB |
| One bidder could take all the room for bidders on QUIC | It may have eight links, and a worker of 1 GiB has room for eight | One connection for each key |
| `explain` printed `offers.min_by(..)` for a rule that picks the dearest | The author's function hid the library's, and so could a closure | Both are refused. No example had one. A new function in the library can now make an old program's name an error |
| A bid for a round that is over was told "round 0 has no auction 0" | Operators forget old listings | It is told that the round has closed |

We found no caller that depends on a link's last frames today. The lab's wrappers of a link did not pass the wait on, so under them the frames could still be lost.
Stream data could still keep whole batches while it waited for its reader: a bidder's window of 512 KiB held 29 MiB, where 4 were set aside for it.
Both have been [mended since](198-an-inbox-for-each-link.md).

## What held
- Six fault schedules with the small load, on addresses that move to QUIC, kept all 19 rules: `three-paused`, `paused-over-the-close`, `paused-for-three-rounds`,
  `all-killed-in-the-rush`, `killed-in-clearing` and `leaders`.
- With UDP blocked after the move, both ends gave the link up after 15 s, and the next link worked on TCP.
- 50,000 junk packets from a stranger did not disturb a link. They got 64 answers of at most 89 bytes, so "answers no stranger" was false, and the comment was corrected. Such packets are now dropped before they reach the library.
- We expected that a peer which never acknowledges one byte could make us keep all that we send. This version of quinn counts those bytes against its window.
- With 208 MiB a worker, and 60,000 bids that overflowed into scratch files, three workers were killed half a second after the close. All 300 prices were right.
- 306,000 bids of `netting` peaked at 533 MiB of 1,024. The round took 202 s. Our first run gave up at 201 s, and we took it for a hang.
- A spool on a full disk loses nothing. That had no test, and has one now.
- The six programs that had misled `explain` no longer do. About twenty new ones got no other false sentence: recipients from loops, folds and optional parameters, and
  receipts that are shifted, reversed or sorted so as to hold a neighbour's price.

## Not tried
A peer that crafts QUIC frames, UDP that is blocked in one direction only, loss between real processes, a real disk that fills, several deployments that are full at once,
and an admitted auction that overruns its time. Quotas across rounds and motions were only read, with their tests.
