# An inbox for each link

## The problem
To bound quinn's queues, [we stopped reading a UDP socket](195-links-that-bear-loss.md#wrong-guesses) once it was 16 MiB ahead of any connection's task. An independent
attack on that mend found that it made every link on a port wait for the slowest, and a peer chooses how slow its own connection is.

- A bidder sent 40,000 packets in a second, each full of empty datagrams. An honest bidder's echo on the same port then took up to 203 and 214 ms, in two runs, and it lost packets.
- With one connection's task held still, an honest transfer of 24 MiB stopped, and its connection timed out. We held the task in a test, and found no way for a peer to hold it for good.

A second defect was [known already](192-attacking-quic-quotas-and-the-report.md). The kernel hands over up to 64 KiB of packets at once, and quinn makes one allocation of them.
A peer can fill all but one packet with junk, so data that waited for its reader took some 50 times its size.

## The options
Only the last was built.

| option | why not |
| --- | --- |
| Count the backlog for each address | A packet joins a connection's queue from any address, so a forger could have an honest address blocked |
| Close a connection whose task is slow | It needs a threshold in time, which a busy machine would pass too, and the peer can call again |
| Turn off the kernel's batching | It mends only the memory, and costs a call's work for each packet |
| **An endpoint for each link, behind an inbox of our own** | |

All of a link's connection ids now begin with six bytes of its ticket. The receiving thread looks those up, and puts the packet into that link's inbox, or drops it if the inbox
is full. An inbox holds a window of packets, which is all that an honest peer can have in flight. The link's endpoint and connection take turns in one task, so the
library's unbounded queue holds only one turn's packets. The inbox gives out single packets, so each gets an allocation of its own.

The accounting of wakes is deleted, and so is the table of tickets. A stranger's packet no longer reaches the library, and gets no answer.

## Figures
These are from loopback, on a machine with several times more work than cores. They show no more than that the cost is similar.

| | before | after |
| --- | --- | --- |
| the honest bidder's slowest echo in the flood, two runs | 203, 214 ms | 20, 32 ms |
| six operators' links into one port, 1.6 GB, three runs | 314, 375, 364 MB/s | 322, 356, 325 MB/s |
| CPU for that, both ends | 7.2, 8.5, 9.7 s | 7.1, 8.2, 7.8 s |
| packets that one of those links lost | 12,859, 9,606, 6,222 | 35, 0, 0 |

Our first version copied each packet into the inbox separately, and was about a fifth slower than before. The flood was measured with that one. Copying a run of packets at once
won most of that back. Turns that were four times as long gained nothing.

We also ran `lane` with 400 auctions [in namespaces](187-loss-on-one-machine.md), 60 ms apart, with 1% lost and two operators dead. The build was of the debug profile, and the load
was about 100 on 32 cores. The two rounds took 2.3 and 1.6 s from the close to a result. The old transport was not run beside it, so that shows only that there is no cliff.

## Memory
This is a count from the code, in windows, of what one connection can hold at the worst. We did not build a peer that reaches it.

| use | windows |
| --- | --- |
| sent and not acknowledged | 1 |
| received and not read, with the waste that quinn allows before it compacts | 2.5 |
| beyond a gap | 3 |
| the inbox | 1.3 |
| parity: to send, received, and waiting for its block | 0.75 |

A few blocks of 256 KiB come on top. For a bidder that is about 11 windows of 512 KiB, where we had set 8 aside. We now set 12 aside, and the bidders' part of a worker's memory has
grown by half, so that as many of them can move to QUIC as before.

For an operator it is about 75 MiB a connection, and a key may have 16. Setting that aside would take more than a worker has, and smaller windows would slow every honest round.
So it is not in the worker's budgets, and remains [a limit](../docs/limits.md). The mend would be one allowance for each operator, which its connections share.

## Also
The lab's impaired links did not pass on `Writer::finish`, so a closed link could lose its last frames under them. They now do, behind any frames that they are delaying.
