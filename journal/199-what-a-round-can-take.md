# What a round can take

Three questions were left by journals [162](162-a-windows-failure-is-its-own.md) and [166](166-memory-is-a-ceiling.md). All times here are from a machine of 32 cores
with a load of 130 to 280, so they say little about a quiet one.

## The largest rounds

The full `market` and `netting` cases of `checks/memory.py` had never been seen to finish. Neither hangs. We ran release builds, with 512 MiB a worker.

| case | outcome |
| --- | --- |
| `dock_slots`, quotas of 640,000 bids | Passed in 92 s, with a peak of 294 MiB |
| `market`, quotas of 5,991,808 bids, two operators dead | Both rounds were stored, in 1,178 s, with a peak of 422 MiB. The check still failed: the disk filled up, and one worker stopped for that and was started again |
| `netting` | We stopped it after nine minutes, at the start of the first round's second stream of four. Its peak was 364 MiB, but the seven workers had 16 GiB of scratch files |

They are slow because so little memory holds one small batch at a time, so the exchanges of all batches add up: over 14,000 in one stream of `market`, and over 33,000 in one of `netting`.
These cases close by hand, so they have no period to overrun. With a period, `admit` forecasts the largest round and warns.

What we had not reckoned with is the disk. All that a worker sends is kept for laggards, and both rounds of `netting` would have taken over 100 GiB at that rate.
Three cases side by side helped to fill the disk. The check now gives a case up before that happens. Nothing warns an operator yet, which is [a limit](../docs/limits.md).

## The stack

We listed the functions of the compiler, the engine and the circuits that call themselves. Each goes down through bodies or lists, whose depths the language limits to 16 and 24, or
halves its input, or goes through the places of one array. Dead chains of gates are dropped in a loop. Seven programs with long chains and deep nests went through `explain`
with a quarter of a worker's stack. Five of them are small enough for it to run the engine. None overflowed, so we changed nothing. The list came from a search of the text, which would miss
functions that call each other.

## Results and listings

Two kinds of accepted deployment could exhaust a worker. A shard's results stay in memory, and the capacity took them to be like the bids' fields. So a rule that outputs
8 KiB for a bid of one byte was promised as many bids as any other. And nothing limited how many auctions a round lists.

| option | |
| --- | --- |
| Count the results as they are made, and give the window up | It is exact, but the bids have been taken by then, and bidders could stop a deployment |
| Keep results in the scratch file | Every reply to a bidder might then wait for the disk |
| **Price them in the capacity** | Chosen. The footprint already bounds every list, and the ledger already refuses what exceeds the capacity |

`Engine::result_price` is a line above the bound on one auction's results, so it holds however the bids are spread over the auctions. Its slope is paid by each bid, and its
start by each auction. The capacity has a number of auctions, which the ledger enforces, and `deploy` refuses a rule for which it is zero. A test holds the line against the outputs of random programs.

At 8 GiB, `lane`, `capacity` and `tender` keep their bids, and `market` has 140 million where it had 150. Each may list about 900,000 auctions in a shard.
The 1 KiB that an auction takes is reckoned from its types, and not measured. We left the entry for each recipient out of the price. The footprint does not know how many parties there are,
so it would count one for every bid, and Tidewater would no longer fit the defaults.

## Other sheets for each operator

This is the time from the close to the agreed set, under `market`, when the window is closed as soon as the quotas are used up.

| who | the same sheets for all | other sheets for each |
| --- | --- | --- |
| One party, with 400,000 bids in 5,333 sheets, and 8 GiB a worker | 0.09 to 0.13 s | 0.11 to 0.15 s |
| 64 parties, with 46,811 bids in 213 sheets each, and 512 MiB | 0.07 to 0.09 s | 29 to 31 s, and in a second run 21 to 32 s |

So one party costs nothing, and a whole role costs a lot. Before that close a worker made about 140 requests for sheets, and got about 7,000 sheets, which is some 20 answers' worth.
An unanswered request was repeated in full every 300 ms. Once a peer took longer than that, it read and sent every MiB several times, and the asker hashed every copy.

Waiting longer after each repeat would also slow the recovery from a loss. Instead a repeat now asks for only the first 16 sheets, and the answer to those starts the rest.
A lost request for more than that costs one more round trip.

With that change the 64 parties cost 10 to 13 s, in two runs. The comparison is rough: this was an unoptimised build, the load was about 125 where it had been 140 to 200, and the
new capacity gives each party 7% fewer bids. A worker used 9 to 12 s of processor time in that wait, so what is left is work: some 70,000 sheets are fetched, checked and stored after the close.
That is not mended, and is [a limit](../docs/limits.md).
