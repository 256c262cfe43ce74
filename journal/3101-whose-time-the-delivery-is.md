# Whose time the delivery is, and fresh pages

## The problem
From the last shard to the last party took 1.1 to 1.6 s in [2500](2500-where-nations-time-goes.md), and a result seemed to cost a worker 70 µs against a floor of 9. Nobody knew how much of that wait was the players'.

## The method
A quarter of Nation on two workers an operator, so each has Nation's load: runs 1 and 2 of [3100](3100-nation-under-real-quotas.md). One worker and one player were profiled at 2,500 Hz around a close.
The two runs had different VMs, all without AVX-512. Each has three rounds, so these are no medians of alternating runs.

## Whose it was
| seconds after the last shard | before | after |
| --- | --- | --- |
| 90% of the workers have answered all their parties | 0.21 to 0.22 | 0.23 to 0.31, beside a worker that we slowed |
| a typical party has its results | 0.51 to 0.54 | 0.25 to 0.29 |
| a typical player's last party | 0.70 to 0.74 | 0.32 to 0.43 |
| the last party | 0.74 to 0.87 | 0.69 to 0.75 |
| a player's processor time for 2,080 parties | 1.4 to 2.1 | 0.5 to 1.1 |
| a player's wait for a thread, slowest 1% | 0.15 to 0.18 | 0.01 to 0.03 |

- **Two thirds were the players'.** 45% of their time went to verifying the same five signatures on the head, once for each party. In the rush a quarter went to the signatures on receipts, which a whole beat shares.
  A real party spends half a millisecond on this, on its own machine. So the clients of one player now share what they have found good (`CheckedSignatures`). All else in the client is the product's.
- **Ours is 0.2 s**: 44 µs for each of 12,500 parties, on four cores. A third is the kernel's, and the VM's tunnel takes another 15 µs. The rest of the profile is flat, with no function over 7%.
- **The last party now looks like a lost packet.** It comes 0.23 to 0.27 s after the last 0.2% of its machine, which is TCP's timeout. A worker resends 60 to 120 packets a second then.

| option for our share | gain | |
| --- | --- | --- |
| find a result by division, and not by search | the search was 4% of a worker's time | **built**, and not timed by itself |
| shards send their extracts ahead of the head | under 0.1 s, estimated | The last shard's are still cut last, and that one is mostly on the slowest machine. Gateways would need a new bound on what they hold |
| gateways cut the extracts, from a table that each shard sends them | about 0.15 s, estimated | The one design that takes work off the last shard. It is a second path beside that for proofs |
| sheets signed beforehand | nothing, once no player lags | They would leave out the client's reservations and journal |

So our share was **not removed**. The floor of 9 µs is for a write to a warm socket, and here each party's state is cold.

## Fresh pages
The same profile showed why later rounds were slower than the first. **31% of the clearing threads' time went to pages that were touched for the first time**, at about 8 ms for each MB on these VMs.
Only a first round touched its pages before the close, in the belief that the allocator keeps what the last round used. It does, but results and new sheets then take some of that.

Every round now touches all that its forecast needs, in pieces of 4 MiB, which fill the allocator's gaps first. It costs up to 320 MB of writes a round.

| the second round, a usual worker | before | after |
| --- | --- | --- |
| growth of its memory during the clearing | 155 MB | 39 MB |
| its streams' own time | 3.5 s | 2.3 s |
| agreed | 0.32 s | 0.24 s |
| the unhindered shard has computed | 2.55 s | 2.27 s |

The second run was also compiled for 1.6 Gbit/s, and took 35 exchanges for 41. That gained nothing: its first round computed in 2.14 s, against 2.09.
