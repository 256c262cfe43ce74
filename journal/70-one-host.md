# One handle to the world

**The problem.** The same node code must run on real machines and in a simulator that replays a seed exactly. So every
use of the clock, the disk, the network, randomness and threads has to pass through something that can be swapped.

## Whose runtime

| option | verdict |
| --- | --- |
| Write every node against Commonware's runtime traits, and use its deterministic runtime | Not built. Its crash stops the whole runtime, and we need one machine to lose its unsynced writes while six go on. Its traits are not object-safe, so a type parameter would have spread through every struct. |
| Commonware's p2p for all links | Measured beforehand: 0.5 GB/s against 2.1 GB/s for TLS over TCP, and it rate-limits by design. Bidders are not a fixed set of peers either. |
| A concrete `Host` over three object-safe traits, with Commonware's traits implemented on top | Chosen. It costs a box for each timer, task and disk call, and none for each frame. |

Because `Host` is concrete, a fault or a cheater is just another `Network` wrapped round the real one, and the product
needs no switch that makes it lie.

The adapter had one surprise. Outside Commonware, a task's `Handle` can only be made from a future, and aborting such a
handle does not stop anything: it only wakes whoever last polled it. We poll it once ourselves, with a waker whose waking
aborts the task (`commonware/supervision.rs`). What this cannot copy exactly is a handle that is awaited and then dropped
without an abort: Commonware lets that task run on, and we stop it.

## Links
Mutual TLS 1.3 on raw Ed25519 keys, so an identity is 32 bytes and there is no certificate to expire. `tokio-rustls` does
the handshake only. After it we drive rustls ourselves, so that the socket is read and written 256 KiB at a time, through
one buffer for each thread and not for each link. The plain `tokio-rustls` stream was not measured against this.

The first version made two copies too many: it gathered the ciphertext before writing it, and it parked all that followed
a frame in a growing buffer, which a profile of the joint computation showed to be the largest caller of `memmove`.
Without them, three alternating runs of 256 KiB frames on a very busy machine (load 55) gave 1.55, 1.09 and 0.98 GB/s
against 0.89, 0.95 and 0.90. Frames of 200 bytes were no faster: 2.4 to 3.1 million a second against 3.0 to 3.6. The
figures below are the first version's.

Sending never waits: a frame goes into a queue with a limit in bytes, or is dropped. That is what keeps a paused peer
from stalling the other five, and it is why every protocol above must retry. A writer takes all that is queued at once,
so small frames share records and system calls with no timer to delay them.

## Heavy work
Heavy tasks have their own threads and one plain first-in, first-out queue. A second Tokio runtime was the obvious choice
and was not tried: Tokio runs a newly woken task next on the waker's own thread, which is right for tasks of
microseconds and wrong for tasks of tens of milliseconds.

## Journals
A journal is Commonware's *segmented* journal with a single section, not its contiguous one, which keeps an index in a
second file. Under `strace`, 400 commits made 400 `pwrite64` and 400 `fdatasync` calls and nothing else.

Two things are there for crashes that are easy to forget:
- A killed process leaves writes that its successor can read but that are not yet durable. The successor would sign
  for them. So opening a file syncs it.
- After a failed flush Linux may drop the dirty pages and call the next flush a success. So a sync takes the file out of
  the `Journal` and puts it back only on success. A failed or cancelled sync leaves nothing to succeed with.

## Figures
`cargo run --release -p bulkhead-host --example measure`, twice, on a shared 32-core Xeon with a load average of 13. Four
light threads play both ends.

| | first | second |
| --- | --- | --- |
| 4,480 handshakes at once | 776 ms | 916 ms |
| a round trip | 62 µs | 53 µs |
| one link, frames of 200 bytes | 4.5 million a second | 5.3 million a second |
| one link, frames of 256 KiB | 1.42 GB/s | 1.77 GB/s |
| a commit of one record | 305 µs | 303 µs |
| a commit of 1,000 records of 200 bytes | 939 µs | 947 µs |

An operator sends to six peers on six links, so 100 MB should cost about 10 ms if there are cores for it.
