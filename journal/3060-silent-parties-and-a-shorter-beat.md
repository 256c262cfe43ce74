# Silent parties, and a shorter beat

## The problem

A bidder with a bid wrote to one operator every two seconds, all through the round, so that it would notice a power cut (P39). Each link also asked for the calendar once a minute.
That is about 60 frames for each party and operator in a round of 600 s, where the party sends 11 sheets. They were estimated at a third of a worker's time.

And a sheet waited up to 250 ms to share a flush, so the slowest 1% of receipts took 350 ms where the network needs 90.

## Finding a power cut without a frame

| option | verdict |
| --- | --- |
| Test less often | The administrators may close early, and the result is then late by as much |
| TCP keep-alives of 14 s, staggered over the seven links | The kernel counts from a link's last packet. Receipts reach all seven links at once, so each sheet undoes the staggering |
| The same at 2 s on every link | Seven times the packets |
| **One keep-alive on demand** | Chosen. Linux looks at a connection as soon as `TCP_KEEPIDLE` changes. Setting it to 1 s, and back after 100 ms, sends exactly one. The bidder keeps its turns |

A keep-alive is better than the frame in two more ways. `TCP_INFO` shows whether it was answered, and it does not make TCP back off. So no link has to be asked for an answer in each round of turns.

| a bidder that | before | now |
| --- | --- | --- |
| has a bid, far from the close | a frame every 2 s | a keep-alive every 2 s, and a probe each minute |
| has none, far from the close | a probe every 15 s | a keep-alive every 15 s, and a probe each minute |
| has none, near the close | a probe every 2 s | a keep-alive every 2 s |
| has a bid near the close, or is owed an answer | a probe every 2 s | the same |
| hears nothing on one link | asks after 1 minute | after 5, while that is acknowledged |

Browsers, other systems and links that have moved to QUIC keep the frames. A proxy that ends TCP answers keep-alives itself, so behind one a bidder finds a power cut up to a minute later, unless the proxy passes the reset on.
In the simulator a bidder with a bid sends at most 3 requests in 150 s, to all operators together.

**Two things followed.**
- Probes had also handed each link to the door, and only the door's links are swept at the close. A link now goes there after a second of silence.
- A test of an early close had passed by the luck of its timing. Closing changes the beat, which woke the door before the sweep was registered, and that pass took timely sheets for late. The sweep now begins with the call.

## The beat

A receipt takes three hops and the wait for the beat. So at 60 ms apart, 200 ms allows a beat of under 100 ms. That is a sum: the slowest 1% at that distance has not been timed since. It is now 80 ms far from the close. Ticks stay about half a second apart.

The plan was to shorten it only in busy shards. But a shard with few sheets has few beats with any work, and gains little from a long one. So there is one figure.

**It is not free.** A beat is cold code: two signatures, two checks, a flush, and a dozen packets between operators. At 110 sheets a second on a busy machine it cost 2.1 ms with its 5.5 sheets.

## Both together

Region in two rounds of 600 s, with seven sound operators and no delay, old and new side by side. It is one run, on a machine with a load of 120 to 400, so the rushes say nothing: the players fell seconds behind, and both lost bids.

| second round, from 400 s to 40 s before the close | 4760f03e | new |
| --- | --- | --- |
| one worker, CPU-s | 14.6 | 17.6 |
| median receipt, over the whole round, ms | 207 | 112 |

**The target of 0.4 times the processor time is missed, and the calm costs more than before.** The shorter beat takes what the probes gave. In a profile of 15 s, 38 of 65 ms a second went with the beat, and about 5 to asking again for blocks of triples.
The two changes were not timed apart. By the costs of a beat above and in [3061](3061-what-a-sheet-costs.md), a beat of 250 ms would save 7 to 10 s of the round.

The short beat stays. The calm takes a twentieth of a core either way, an operator's cores are set by the rush, and a bidder waits for every receipt. The other choice is one number, in `intake/src/commit_interval.rs`.
