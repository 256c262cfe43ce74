# Tidewater, Region and the deeper rules

## Against 4760f03e, shortly before aa7379d8
One quiet machine of 32 cores, two liars, and three runs of each in turn. Only the new code had real quotas. Every result was right, and no bid was unsaved.

| | 4760f03e | new |
| --- | --- | --- |
| Tidewater's results, p99, ms | 1,198; 1,205; 1,219 | 1,174; 1,161; 1,191 |
| its receipts, p99, ms | 350; 354; 351 | 179; 179; 181 |
| its processor time, s | 105; 112; 105 | 121; 116; 121 |
| Region's results, p99, ms | 1,931; 1,862; 1,954 | 1,986; 1,909; 2,024 |
| its receipts, p99, ms | 370; 372; 370 | 194; 191; 477 |
| its processor time, s | 515; 498; 481 | 484; 501; 492 |

## `capacity` and `market`
`benchmarks/run.py --once --cases 60ms-RULE-lying` at 3d579b61, on a quiet machine of 32 cores without AVX-512, on new seeds. No older commit ran beside it. Every result was right, and no bid was unsaved.
In `capacity`'s third run and `market`'s second, the host withheld 355 and 227 s of processor time.

| | results, p99, ms | exchanges | the limit: those and six hops, s | receipts, p99, ms | processor time, s | sent, MB |
| --- | --- | --- | --- | --- | --- | --- |
| `capacity` | 5,149; 4,755; 5,005 | 111; 104; 104 | 3.5; 3.3; 3.3 | 180; 180; 208 | 641; 615; 736 | 3,013; 3,128; 2,563 |
| `market` | 5,108; 5,296; 4,985 | 108; 107; 107 | 3.4 | 186; 506; 184 | 721; 720; 623 | 2,956; 2,741; 3,117 |

**Both miss the target of 4 s**, at 1.5 times their limit. With 131 exchanges they took 5.7 and 6.4 s. The hops leave 0.6 to 0.7 s for all else, and that takes 1.4 to 1.9 s here, where seven operators share the cores.

## Region with one core for each worker
One run of `benchmarks/table.py one --core-each` at 1680818f, on a VM of 32 cores with AVX-512: two rounds of 60 s, posted, with real quotas and two liars. Every result was right.

| | first round | second |
| --- | --- | --- |
| results, p99, s | 4.07 | 3.90 |
| the limit, s, of which the worker's processor time | 2.68; 2.50 | 2.66; 2.48 |
| receipts, typical and p99, s | 1.38; 5.34 | 0.84; 2.46 |
| bids unsaved; of those, due 1 s or more before the close | 30,154; 712 | 17,971; 0 |

**It misses the targets of 2.5 and 2 s, and does not count**, since it lost timely bids. The clearing alone fills the one core for 2.5 s. It was not run again on later code.
The table's rows of shares add up to over 100% with `--core-each`, so do not use them there. They seem to set the whole machine's counters against the workers' cores.

## Region's flow in rounds of 10 s
One run of `benchmarks/day.py --rounds 36 --day 36 --seed 292463` at 1680818f, on the same VM: six minutes, with 568,309 bids. **It failed.** In the twelve rounds with the burst, 578 sheets were refused as late.
Its check counted 164,611 results as right, 281 as wrong and 1,004 as missing. It compares with all planned bids, refused ones too, so refusals must cause some of both. We did not show that they caused all, and kept no logs.
The slowest 1% waited 4.1 s for a listing, against a target of 3 s, 0.56 s for receipts and 1.7 s for results.

**The same seed at 486fc03e,** one run each. On 32 cores it passed: nothing refused, and all 165,896 results right. The slowest 1% waited 3.5 s for a listing, 0.19 s for receipts and 1.46 s for results.
Held to 14 cores for 24 rounds, 172 sheets were refused, each submitted under 0.35 s before its close. The check then counted 732 results as wrong and 683 as missing. Judged by the saved sheets alone, all 112,791 were right, and each missing one belonged to a party whose own sheet was refused.
So the check blames refusals on the results, and should go by saved sheets. The first run's counts are explained only by this likeness.

## What the page of figures had before
These are of 7954e6a6 against 5a4d5fe7, and were not run again: `fleet` took 4.94 s with 105 exchanges, and `freight` with 40 carriers 5.72 s with 110.
The whole page, with its comparisons against 8b2c8d8 and from 7 to 112 workers, is `docs/performance.md` at aa7379d8.
