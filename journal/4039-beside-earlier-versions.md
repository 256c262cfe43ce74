# 4039. This release beside the last, the first version and MPyC

Each comparison ran on a VM of its own, with 32 cores of an AMD EPYC without AVX-512. Old and new took turns, three times each, on new seeds. Everyone was 60 ms apart,
operators 0 and 4 lied, and a run was one first round of 60 s. **All 18 runs count**: every result agreed with the oracle, and every bid was saved.
Waits are the 99th percentile. Processor time is that of all seven operators, and bytes are the busiest one's. Each cell has the three runs in order.

## 1cd0f1e4 beside 4760f03e

In each checkout: `benchmarks/run.py --once --cases region-lying 60ms-lying --seed 953301`, and likewise 953302 and 953303.

| | 4760f03e | 1cd0f1e4 | ratio of medians | target |
| --- | --- | --- | --- | --- |
| Tidewater's results, ms | 1222, 1208, 1206 | 1215, 1171, 1178 | 0.98 | no slower: met |
| its receipts, ms | 353, 352, 353 | 180, 181, 179 | 0.51 | 200: met |
| its processor time, s | 118, 112, 110 | 125, 121, 122 | **1.09**, worse on every seed | |
| its MB sent | 320, 344, 319 | 366, 379, 359 | **1.14** | |
| Region's results, ms | 1882, 1986, 2076 | 1892, 1921, 1943 | 0.97, within the old range | |
| its receipts, ms | 370, 374, 494 | **204**, 189, 191 | 0.51 | 200: met in two of three |
| its processor time, s | 537, 534, 520 | 516, 493, 501 | **0.94** | 0.5: missed |
| its MB sent | 1006, 1000, 924 | 1084, 1021, 1034 | 1.03 | |
| the time that the host withheld, s | 2, 17, 103 | 8, 9, 34 | | |

- Receipts take half as long, and little else has moved.
- Region is *published* later on every seed, after 1.68 to 1.70 s against 1.52 to 1.67. It takes 35 exchanges, and took 30 to 33. Quicker delivery makes up for that, and part of it may be the player's: its lag fell from about 90 ms to about 17.
- The old version's worst run is the one in which the host withheld most.
- Both played the same bids, each with its own `lane`, lab, client and oracle. The new one has real quotas, which the old lab lacks, and draws a lot for ties.
- To save time, Tidewater began 2 s after Region's run had ended, and so beside the check of Region's results. That was so for both.
- Only liars were timed. So this is not the worst of the four faults, and it says nothing of later rounds.

## 660e1e71 beside the first version

`benchmarks/run.py --baseline DIR --cases 60ms-lying --seed 842201` plays the same. The lab of 8b2c8d8 has no quotas and delays no bidder. That flatters its results, and its receipts of 8 to 11 ms cannot be compared.

| Tidewater | 8b2c8d8 | 660e1e71 | ratio of medians |
| --- | --- | --- | --- |
| results, ms | 4930, 4690, 4680 | 1160, 1150, 1181 | 0.25 |
| processor time, s | 154, 139, 146 | 122, 115, 121 | 0.83 |
| MB sent | 166, 156, 169 | 352, 343, 357 | **2.1**, since [wide gates](125-wide-gates.md) buy hops with bytes |

## MPyC

MPyC 0.11 ran after each run of 660e1e71, on that VM, with its listener bound to loopback. It took 59, 61 and 63 s, and 268, 273 and 284 s of processor time, and its results were right.
That is for 300 auctions, where Tidewater has 2,000. It has no delay, tolerates no cheater, and signs and stores nothing. Its seconds include its inputs, and ours begin at the close,
so only the processor times compare: 0.9 s for an auction, against our 0.06.

**MP-SPDZ was not run again.** Its last figures are in [1192](1192-earlier-figures.md).
