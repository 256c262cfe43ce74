# First entrants hold their places

## The problem
The clearing was two thirds of [Nation's wait](2500-where-nations-time-goes.md). A shard's computing, bytes and hops added up, and a bid opened 218 bits against a target of 200.

## What was built
- **A heat's first entrant takes no gate.** One row is sure to land in each place, so the first holds it, and any other that wins it adds its difference from the first. A pair is the smallest case, so its own code is gone. No mask covers a second value: the gates are the same, only fewer.
- **A gate that chooses sixteen bits** under one flag, in layers that fill its groups.
- **Plans round the lengths of lists** to five leading bits. With faster sorting and cutting, a stream's work before its first two layers fell from 47 and 31 ms to 18 and 15 ms, on a busy machine. Its whole work stayed about the same.
- **A plan pays 1.3 times for an exchange**, since a shard waits for its deepest batch.
- **Work that only the streams' end waits for** yields to them after each page. No test guards this, and its gain was not measured by itself.

## Counts
These are exact, for a shard like Nation's of 1.17 million rows, compiled for 1,000 Mbit/s. The outcomes were the same in all. The first three changes were built together, so they have one row.

| | opened bits a row | products a row | exchanges |
| --- | --- | --- | --- |
| before | 224 | 288 | 34 to 38 |
| holders, sixteen bits, rounded lengths | 204 | 285 | 35 to 39 |
| **and 1.3 times the price** | **208** | **292** | **35 to 36** |
| 1.7 times | the same | | |
| 2.5 times | 272 | 314 | 35 |

Elsewhere, bits and products went from 192 and 260 to 180 and 239 for Region at 1,000 Mbit/s, and from 260 and 391 to 249 and 383 for Tidewater.
At 10,000 Mbit/s Region pays for fewer exchanges: 222 and 356 in 26 to 34 became 236 and 391 in 23 to 27.

## Times
That shard ran on one quiet machine: 6,250 auctions, two operators dead, four cores a worker, 60 ms and 1,400 Mbit/s. Each commit had three runs of two rounds, in turn. The oracle agreed with all 12,500 results of each commit's first run.

| | clearing, s | results, p99, s | sent, MB | operators' processor time, s |
| --- | --- | --- | --- | --- |
| 3fcdf537 | 1.70 (1.61 to 2.04) | 2.36 (2.16 to 2.64) | 66 to 70 | 158 (146 to 187) |
| 69b8cbae, with [an expected size](3081-an-expected-size.md) | 1.56 (1.49 to 1.78) | 2.11 (1.95 to 2.39) | 62 to 63 | 149 (136 to 194) |

The highest figures are those of the third runs, when the host withheld over 100 s of processor time. The new clearing was shorter in each of the six pairs of rounds, by 0.02 to 0.37 s.
**Both targets are missed:** 200 bits, and a clearing of about 1.2 s. The 36 hops alone take 1.08 s, and the bytes 0.36 s, so the two still hardly overlap.

## Not built
- **An order among streams on the link.** On paper it only moves the wait from one stream to another, and the shard waits for the last.
- **Losers for `freight`.** It shares one ranking among its passes. On paper, tournaments with losers would take about 190 exchanges against its 110.

## A test that gave way
`passes_on_the_same_keys_share_their_comparisons` compares rankings with tournaments, which are now cheaper. Of its first 48 programs, 20 still choose a ranking, where 25 did. With it 16 finish sooner and 3 later, where 17 and 2 did.
One program takes 22 exchanges for 25. Another takes 16 for 15, with 36% fewer gates. The test now has 72 programs, and names the four that may lose.
Charging a ranking one layer for its later places was tried, and made another program slower than its limit.
