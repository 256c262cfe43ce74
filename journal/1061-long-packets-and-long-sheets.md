# Long packets, and long sheets

Both came out of [a national market on separate machines](1060-a-national-market-on-separate-machines.md).

## Jumbo frames
A shard's clearing sent 150 MB at no more than 47 MB/s. Those machines pay for each packet in a tunnel, and TCP could use long segments there, while our QUIC stopped at 1,472 bytes. Clouds offer such frames between regions too.

| option | |
| --- | --- |
| search every path up to the largest size | An ordinary path would first lose a dozen probes, and send 1,200 bytes meanwhile |
| **search only as far as the link's TCP segments reach** | Taken. Nothing changes on an ordinary path |
| 9,000 bytes | `quinn` sends ten packets as one message, which must fit 64 KiB. So it is 6,400 |

Only the computation's links do this. A symbol of parity grows with the packet, so a loss still spoils two. The inbox and the waiting parity are now bounded in bytes.

With the same build on loopback, two rounds of Tidewater with two dead took 48.5 and 66.4 s of processor time at an MTU of 9,000, beside 52.1 and 73.9 s at 1,500. The machine was busy.
The VMs then sent 70 to 90 MB/s, against 65 on the same kind of processor before. **Operators who meet over the open Internet gain nothing from this.**

## A link with QUIC does not wait for the beat
Nation's receipts took 0.64 s (p99) and at most about 0.85, with 8 workers or 14. That is two or three beats of 250 ms. One machine never showed it, since its links stay on TCP.

QUIC's task hands the reader one stretch, and has the next ready only once that is taken. The door looks once on each beat. So it got the start of a broker's sheet on one beat, gave the link back, and the sheet then
waited for the next. A longer queue would have needed more memory for each link. But the door exists to save wake-ups, and QUIC's task wakes anyway. So such a link now stays with its own task.

On separate machines, with one broker of 300,000 bids, the p99 went from 530 to 391 ms, and the longest wait from 780 to 480. Side by side on a busy machine it went from 706 to 510. In both pairs the later build had other changes too.
