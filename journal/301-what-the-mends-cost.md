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

Every bid was saved in every run. The exchange and the products are the price of [blanking](bugs/337-noise-in-empty-places.md), and the slower receipts that of
[sightings](bugs/361-a-late-bid.md). We did not separate the processor time by mend.

ce83ad0 has the first mends of findings 34 to 99, but not most of those that the attacks on them led to. Nothing was timed on separate machines.

## With the mends up to finding 211
The same again, but the machine's host was busy: in five of the six runs its cores waited for 38 to 285 s in all. So the runs differ more than the commits do.

| | bcf2bd5 | b99006d |
| --- | --- | --- |
| the cores waited, s | 4, 98, 123 | 285, 164, 38 |
| close to a verified result, p99, ms | 1,410, 1,594, 1,426 | 1,727, 1,673, 1,476 |
| five receipts, p99, ms | 318, 334, 342 | 431, 366, 359 |
| all operators' processor time, s | 162, 328, 307 | 342, 387, 267 |
| the busiest operator's bytes, MB | 396, 384, 383 | 395, 399, 396 |
| its peak memory, MB | 562, 622, 613 | 631, 627, 620 |
| unsaved | 0, 0, 0 | **92**, 0, 0 |

The run with unsaved bids is the one whose cores waited longest. We did not look into those bids.

## With the mends up to finding 216
The same again, on a quiet host. Every bid was saved in every run.

| | bcf2bd5 | 1539745 |
| --- | --- | --- |
| close to a verified result, p99, ms | 1,479, 1,390, 1,386 | 1,517, 1,418, 1,436 |
| five receipts, p99, ms | 319, 317, 319 | 342, 348, 350 |
| all operators' processor time, s | 160, 165, 165 | 221, 196, 210 |
| the busiest operator's bytes, MB | 389, 391, 392 | 388, 397, 395 |
| its peak memory, MB | 546, 552, 574 | 590, 578, 604 |

## With the mends up to finding 256
The same again, on a quiet host. Every bid was saved in every run. ad1cfb3 has appeals and the probes between siblings, but not the mends of 257 to 261, or of 263 and later.

| | bcf2bd5 | ad1cfb3 |
| --- | --- | --- |
| close to a verified result, p99, ms | 1,422, 1,390, 1,372 | 1,460, 1,438, 1,440 |
| five receipts, p99, ms | 319, 320, 317 | 345, 346, 345 |
| all operators' processor time, s | 159, 158, 159 | 184, 210, 199 |
| the busiest operator's bytes, MB | 396, 384, 384 | 389, 408, 420 |
| its peak memory, MB | 568, 537, 558 | 581, 597, 598 |

## With the mends up to finding 299
The same again, on a quiet host. Every bid was saved in every run. edfcdbc lacks only the mends of 298, 300 and later.

| | bcf2bd5 | edfcdbc |
| --- | --- | --- |
| close to a verified result, p99, ms | 1,427, 1,412, 1,393 | 1,462, 1,418, 1,435 |
| five receipts, p99, ms | 318, 318, 319 | 342, 345, 347 |
| all operators' processor time, s | 161, 175, 159 | 198, 199, 189 |
| the busiest operator's bytes, MB | 390, 399, 385 | 401, 387, 391 |
| its peak memory, MB | 581, 547, 554 | 587, 583, 586 |
