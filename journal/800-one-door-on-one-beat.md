# One door, on one beat

## The problem

Seven workers on two cores saved 2,000 to 2,600 sheets a second. A model of one thread that owns its sockets does 8,600. At real pace it was worse: at 300 sheets a second a worker spent about 570 µs on each.
A sheet crossed its link's task, the driver, a checking task and the link's writing task, and operators cut their batches at different moments.

**All figures here are single runs on a virtual machine with 32 cores and a load of 15 to 270.** Trust only those that ran side by side, or differ widely.

## What was built

- One loop, the door, reads bidders' sockets at multiples of the interval on the wall clock. The sockets are in an `epoll` that no packet wakes (`host::LinkSet`).
- The driver checks a batch itself, and writes sightings and receipts on its own thread (`Sender::send_now`). The checking tasks and their two timers are gone.
- Ticks fall on beats, so a page shares the sighting's packet.
- Each socket had a task and a timer to check that its writes arrived, which was one more wake-up for a lone receipt. All now share one.

## Where it differs from the plan

- **A link keeps its task, asleep.** It lends its receiver to the door, and gets it back for anything slow. So listings and pad keys are still served on all threads, and debts and room need no second mechanism.
- **The door and each driver are separate loops.** One message a beat joins them, and a worker's shards still use several cores.
- **No timer delays the commit.** With equal batches, the second peer's sighting completes nearly all of a batch at once.
- **`send_now` polls the writing task's own future.** There is one way to write, for TLS, QUIC, the lab and the simulator.
- **A watch does not put a link on the beat.** It would save wake-ups, but a party's first bid would wait one beat for its reservation and another for its sheet.

## Gains

CPU-seconds of seven workers in the last 76 s of a real Tidewater round, three clusters side by side. The middle row also has a cheaper intake, which we did not separate. The clients were the old ones, which probe all round.

| | 30 calm seconds | the last 30 but one | the last second | clearing | result |
| --- | --- | --- | --- | --- | --- |
| before | 11.4 | 62.6 | 2.6 | 5.6 | 452 ms |
| the door (under `perf`) | 8.8 | 41.6 | 2.0 | 5.4 | 515 ms |
| and one light thread, not four | 6.4 | 30.9 | 1.7 | 5.0 | 507 ms |

The door alone, with the old intake and clients, raised the sheets saved each second of 4,000 from 1,070 to 2,302. At 2,000 the median receipt fell from 0.76 s to 0.27, and to 0.11 with one light thread.

So a worker with fewer than four cores now has one light thread. Larger ones need theirs for handshakes and results. There, the door and the fair queue no longer yield when they are about to wait anyway, since Tokio
wakes a second thread at each yield. That change was not measured alone.

## Where it ends

With the new clients and intake too, and the default threads, side by side with 5a4d5fe7:

| | start | 30 calm seconds | the last 30 but one | the last second | clearing | receipts, p99 | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5a4d5fe7 | 21.8 | 8.7 | 52.9 | 2.3 | 4.3 | 232 ms | 611 ms |
| now | 17.7 | 4.7 | 29.6 | 2.3 | 6.1 | 229 ms | 662 ms |

So taking bids costs 0.55 times as much, and we aimed at 0.4. Each of six peers' sightings still wakes three tasks, and Tokio spreads a beat over its threads. One thread for the door, the drivers and the counterparts' links is the next step.

Under overload a saved sheet costs an operator 33 µs, where the model takes 27 to 36, on another machine. In the profile the intake has 16%, the heavy threads 13%, the kernel's sockets 12% and signatures 11%.

## What we guessed wrong

- **We expected instructions, and found cache misses.** A function that reads one flag of a link cost 0.3 to 0.5 µs a sheet. At 3,000 sheets a second a sheet cost 94 µs, of which about 40 were for visiting its link.
  At 7,000 offered it cost 47, and the link 12, since several sheets shared each visit. So a driver whose backlog is crowded asks for a longer beat.
- **Huge pages showed no gain**: 6,479 sheets a second with them, and 6,907 without. They stay off. Link-time optimisation was not tried.
- **An `epoll` inside another does not announce an event again while an earlier one is unfetched.** A packet that came just before the door began to wait was noticed only with the next. The simulator cannot show that, and the first test on real sockets did.
