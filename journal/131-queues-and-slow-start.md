# A queue is not a loss, and an idle link is not ready

## Asking again

Whatever had not come after 200 ms was asked for again. On a full or long link it was merely on its way, and the second copy made the queue longer.
A test with simulated links that lose nothing counted the frames that went twice, in one small circuit:

| declared, real | vectors, blocks: seven alive | five alive | now |
| --- | --- | --- | --- |
| 2 s round trip, the same | 21,168 and 10,412 | 8,520 and 5,320 | none |
| 60 ms, 2 s | 21,168 and 11,696 | 8,520 and 5,108 | none |
| 60 ms, clogged | 50,821 and 22,990 | 49,990 and 18,163 | none |

The options:

- **Wait longer, or until the peer goes quiet.** Not built. Any limit is too short for some queue, and makes a real loss cost that long.
- **Ask when something later has come.** Built, and taken out: the simulator reorders frames that arrive together, and a healthy run then sent 24 of its 1,032 vectors twice.
- **Probe.** What is overdue is first probed for with a frame of a few bytes. The answer travels behind all that the peer has sent, so what it reports and we lack is lost.
  This needs no estimate of the delay. We chose it, for vectors, products and claims.

It costs a round trip more when a frame is really lost. Over TCP that happens only when a connection breaks or a queue overflows, and a new connection reports its progress unasked.
Once a loss is known, later attempts skip the probe, so a lossy link needs four frames to get through only once. Answers to proofs are small, and are still asked for on the timer.

## The window

Eight vectors in flight were enough for loopback. At 60 ms a layer of 50 vectors took 213 ms in the simulator, which is seven hops. The window now holds what the declared link carries in half a round trip,
up to 1,024 vectors, and that layer takes one hop, at 2 s too. The price is that a peer can make us buffer two such windows for each stream: 5 MB at 60 ms and 1 Gbit/s, and 130 MB at 2 s.

## Slow start

The lab delays frames above TCP, so it cannot show this. We timed one TCP connection through a tunnel device that held each packet of 1,500 bytes for 30 ms and passed 170 Mbit/s, a sixth of a gigabit.
After 2 s of silence and 1.2 s of padding, it sent 1.25 MB, which could arrive in 90 ms. Three tries each, in ms, on a heavily loaded machine:

| padding every 200 ms | Cubic, Linux's default | BBR |
| --- | --- | --- |
| none | 657, 510, 588 | 100, 105, 97 |
| 1 KB | 458, 476, 480 | 161, 120, 141 |
| 310 KB | 282, 276, 244 | 152, 107, 97 |
| 625 KB, half of what the link holds | 132, 140, 151 | 111, 106, 108 |

So a heartbeat is of no use: Linux also shrinks a window that is not used. Workers now send the last row's bursts, peer by peer, from ten round trips before the close until they start computing.
That is 15% of the link for about a second. A smaller round gets smaller bursts or none, and so does a round trip under 10 ms. Only this bare connection was timed, and not the product over such a link.

Socket buffers are left to the kernel. It grows a send buffer to 4 MB, and a link holds 1.9 MB at 60 ms with two dead. To set a size would turn that growth off, under a cap that is often 208 KB.
