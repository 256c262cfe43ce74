# Loss on one machine

## The problem
The lab delays whole frames and loses nothing. So it took eight real machines to find that `lane` needed 49 s with Cubic and one packet in a thousand lost.
The next such cliff should show on one.

## The options
| | |
| --- | --- |
| lose frames in the lab's links | A frame is above TCP, so this tests our retries and not congestion control |
| `tc netem` | The usual tool, but the kernel at hand was built without it. We ship no path that we could not run |
| **a relay between TUN devices** | Chosen. It is about 200 lines, needs only user namespaces, and counts what it drops |

`benchmarks/namespaces.py` makes the namespaces and then calls `machines.sh` for every step, so one machine and eight are set up alike. The relay knows nothing of Bulkhead, so any commit's binaries will do.
The script has its own process numbers, so no node outlives it. Nodes run without capabilities, since root may ask for any congestion control.

## What it showed
`lane` with 400 auctions, a fifth of Tidewater: 60 ms, 0.1% lost, two dead, two rounds, every result right. The machine had a load of 30 to 80 on 32 cores, and
the newer binaries were of the debug profile, from just after c5786fd. So only large differences mean anything.

| | p99 of each round | packets that the relay delivered over 5 ms late |
| --- | --- | --- |
| 931b3e5, on TCP with Reno | 6.3 and 6.1 s | 5% |
| links on QUIC | 1.5 and 1.8 s | 14% |
| the same binaries, UDP blocked | 2.2 and 3.0 s | 9% |

So the cliff shows. With UDP blocked a link asks for BBR on its socket, which this host allows. A host that does not would be nearer the first row.

## What failed
- **Cubic was never run here.** We had assumed that a namespace may choose its own default. Linux lets it choose only from the host's `tcp_allowed_congestion_control`, which was `reno bbr`.
  The script changes nothing on the host, so it stops and says so. The runs above used `--congestion reno`, which also backs off at every loss.
- In the second row, `status` showed up to 2% lost on a worker's QUIC links early in the run, where the relay lost 0.1%. We did not find where the rest went. On a machine so busy, full socket buffers are likely.
- Not yet run: the full 2,000 auctions, and the cases `no-loss`, `loss-1` and `100-mbit`.
