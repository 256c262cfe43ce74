# What the mends cost

Each finding's entry says what its own mend costs. This is their sum on the usual round: `benchmarks/run.py --once --seed 7 --cases 60ms-lying`, which is `lane` with
2,000 auctions, everyone 60 ms apart and two operators lying. The two commits ran in turn, three times each, on a quiet machine with 32 cores.

| | bcf2bd5 | ce83ad0 |
| --- | --- | --- |
| close to a verified result, p99, ms | 1,459, 1,408, 1,401 | 1,458, 1,427, 1,454 |
| five receipts, p99, ms | 320, 320, 319 | 344, 346, 339 |
| all operators' processor time, s | 196, 190, 171 | 213, 200, 226 |
| the busiest operator's bytes, MB | 393, 400, 386 | 405, 400, 396 |
| its peak memory, MB | 586, 575, 561 | 583, 580, 595 |
| exchanges | 30 | 31 |
| products, millions | 155 | 158 |

Every bid was saved in every run. The exchange and the products are the price of [blanking](337-noise-in-empty-places.md), and the slower receipts that of
[sightings](361-a-late-bid.md). We did not separate the processor time by mend.

ce83ad0 has the first mends of findings 34 to 99, but not most of those that the attacks on them led to. Nothing was timed on separate machines.
