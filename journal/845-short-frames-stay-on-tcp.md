# Short frames stay on TCP

## The problem
A later round of `lane` with two liars cost far more on real sockets at 60 ms than on the lab's delayed links. We blamed parity and copies.
A profile was flat: parity was 3% and copying 3%. Waking threads led it, and then cache misses all over the QUIC library.
A lone frame on QUIC wakes the receiving thread, a light thread, a timer for its acknowledgement, and both threads again at the sender.

All figures are from a machine with one to four times as much work as cores, where 5a4d5fe7's second round took 275 CPU-seconds and not the 166 seen before.
They say little about waits. TUN devices have no offloads, and charge some of TCP's work to the relay.

## One link's parts
Two processes in namespaces, 60 ms apart, with all variants side by side. Each figure is both ends' processor time, the median of three samples.
The long frames are 48 KiB every 40 ms on six links, and the short ones 200 bytes every 50 ms.

| | long, ns a byte | short, µs a frame | idle, µs a second |
| --- | --- | --- | --- |
| before | 45 | 1,520 | 5,590 |
| first version | 34 | 1,250 | 2,480 |
| the same, with parity on a clean link | 36 | 1,350 | |
| and with that parity decoded before any gap | 37 | 1,370 | |
| TCP | 13 | 340 | 90 |
| *a second session:* before | 56 | 1,490 | 4,720 |
| first version | 50 | 1,380 | 2,150 |
| **no second thread woken, and pulses only when in doubt** | 42 | 1,180 | 410 (mean) |
| the same, with every second packet acknowledged | 48 | 1,150 | |
| the same, without gathering packets | 41 | 1,200 | |
| TCP | 13 | 280 | 90 |

The floor for a byte was put at 0.7 ns, for a link that is always busy. We end far from it, and at three to four times TCP.

- **Parity.** A link that has lost nothing sends none for a short block, and none at all after 5,000 packets. A receiver decodes only for a gap, or after 3 ms of silence.
- **The second thread.** An endpoint woke its connection within one task. Tokio took that for a yield, and woke another thread.
- **Pulses.** Two a second each way were eight packets. An end now asks only after it has written, or after 8 s.
  The first such version let any answer end the doubt, and the test of a path that passes only small packets caught it.
- **Gathering** for 0.5 ms gains nothing on bursts as short as these. We kept it for longer runs, where we have not measured it alone.
- **Copies.** The inbox no longer allocates for each packet, and reassembly no longer zeroes what it overwrites. The copies themselves remain.

## So QUIC carries only what needs it
`namespaces.py no-loss --fault lying`, CPU-seconds of a later round, one run each.

| | before | after |
| --- | --- | --- |
| control nodes, whose links stay on TCP until they lose packets | 24 to 29 | 6.8 |
| all operators, if busy bidders' links do so too; both rounds made 175M products | 169 | 123 |
| all operators, if the computation's links do so too (not kept) | 240 | 233 |

The last had results after 2.6 and 3.4 s, against 2.3 and 2.7. It also rests on BBR, which many hosts do not allow.

The bidders were the surprise. Forty carriers send nearly all sheets, and one burst had moved their 280 links for good.
With BBR their results came no later on TCP. With Cubic they would wait for slow start, so a long write makes a *detour*:
a mark on TCP stands for each frame, and the frames go over QUIC. Cubic could not be tried here.
A mark that was split between two reads passed for an oversized frame, until a test of every split showed it.

**Counting losses.** The first rule moved a link at any retransmission. On a starved relay that lost nothing, all 126 links moved. Segments that the peer
reports as duplicates are now subtracted. The price of the design is that each link of a lossy path suffers its first losses on TCP.

## All together
Each pair ran side by side, once, with two lying. The new build also has the new path for sheets and shallower circuits. A fifth to a third of the relay's packets were late.

| rounds 0, 1 and 2 | CPU-seconds | results, p99 in s | receipts, p99 in s |
| --- | --- | --- | --- |
| `no-loss`, 5a4d5fe7 | –, 274, 204 | 2.2, 2.0, 2.2 | 0.5, 1.5, 0.4 |
| `no-loss`, now | –, 185, 91 | 2.6, 2.1, 2.3 | 1.0, 0.5, 0.4 |
| `loss-1`, 5a4d5fe7 | –, 308, 206 | 2.9, 3.0, 2.1 | 0.6, 1.0, 0.5 |
| `loss-1`, now | –, 235, 155 | 2.6, 3.1, 2.1 | 0.9, 1.0, 0.9 |

Round 1 [fills the stock](846-what-a-proved-triple-costs.md). These runs cannot show that the waits are no longer.
After them we found that a bidder's link which had moved for a loss on TCP got no parity until it lost another. That is mended, and not measured.
