# What the mends since 8ac24a05 cost, and what is untried

## Cost

`benchmarks/run.py --once --cases 60ms-lying` ran in turn on 8ac24a05 and bd1bc9f5, on a quiet VM with 32 cores of an AMD EPYC. Every bid was saved.

| | 8ac24a05 | bd1bc9f5 |
| --- | --- | --- |
| results, ms | 1,225, 1,195, 1,229 | 1,222, 1,245, 1,227 |
| receipts, ms | 351, 350, 353 | 351, 349, 352 |
| processor time, s | 112, 108, 113 | 115, 111, 115 |

The sync before each final block does not show on that machine's disk.

`--cases region-lying --seed 49301` ran in turn on 8ac24a05 and 7b4df341, on such a VM whose host was busy.

| | 8ac24a05 | 7b4df341 |
| --- | --- | --- |
| results, ms | 2,058, 1,907, 1,959 | 1,929, 3,328, 2,051 |
| receipts, ms | 432, 373, 990 | 371, 2,202, 486 |
| processor time, s | 547, 489, 529 | 514, 537, 532 |
| timely bids that were not saved | 0, 0, 0 | 0, **39,255**, **653** |
| waits for the host's processors, s | 19, 8, 277 | 17, 187, 73 |

Every result agreed with the oracle. **The unsaved bids may be a regression.** Both came with long waits for the host, but 8ac24a05 saved all with a longer one, though its waits cover a second case too.
We suspected the repeats and appeals that bidders [put off](1270-no-repeats-into-a-queue.md). The simulator showed [another cause](bugs/1445-a-short-stall-held-brokers-sheets.md), which 8ac24a05 has too, and which is mended.

Three runs of be31cf99 alone, on a quieter host, saved every bid. The same case then ran in turn on 8ac24a05 and 7c3fc36e.

| | 8ac24a05 | 7c3fc36e |
| --- | --- | --- |
| results, ms | 2,011, 2,073, 2,122 | 1,977, 1,952, 1,997 |
| receipts, ms | 420, 386, 438 | 380, 372, 374 |
| processor time, s | 516, 498, 524 | 517, 490, 523 |
| timely bids that were not saved | 0, 0, 0 | 0, 0, 0 |
| the whole run, with its set-up, s | 150, 151, 159 | 163, 160, 165 |
| waits for the host's processors, s | 2, 49, 210 | 124, 4, 31 |

One of these waited longer for the host than the run that left 653 bids unsaved, and none as long as the worse one. Why the whole run takes 8% longer is not known.

`benchmarks/starved.py` ran in two batches, each on a new seed, with its runs side by side on an otherwise idle VM. None was played to its end, so the oracle checked none.

| | sheets signed | saved within 66 s | sent again, thousands |
| --- | --- | --- | --- |
| before the mend of [1941](bugs/1941-bidders-stayed-with-one-lost-worker.md) | 108,703 | 102,020, 104,015 | 33, 20 |
| be31cf99 | 108,581 | 99,856, 99,611, 97,522 | 248, 256, 297 |

Whether the second batch's repeats come from that mend's probes, or from a third run and a busier host, is not known.
The first batch had not ended 55 s after the close, and [the next round's close moved](bugs/1463-starved-workers-moved-the-close.md) in one of its runs.

## Independent tests

| of | finds |
| --- | --- |
| 8ac24a05: the clients | 1610 to 1622, and 1630 |
| 8ac24a05: the operator's tools | 1611, 1623 to 1629, and 1634 to 1636 |
| 8ac24a05: nine records of requests against the promises, with cheaters and lossy links | 1631 to 1633. No saved bid was lost, and no result was wrong |
| the mends of accounts, with two rolling upgrades under load | 1701 to 1707 |
| those of the language, files, spares and cold stores | 1711 to 1718 |
| those of refounding and awards | 1721 to 1727 |
| those of loads and standing bids | 1731 to 1737 |
| 6ad3ed5f: the operator's tools | 1851 to 1857 |
| 6ad3ed5f: ten records of about 17,000 requests against the promises | 1861 to 1867. The runs under load lost no saved bid, and had no wrong result |
| 6ad3ed5f: the board and the phone | 1881 to 1886 |
| the later mends of loads, bids and wraps | 1891 to 1898 |
| those of a theft, with four rolling upgrades under load | 1901 to 1905 |
| those of lost rounds, cold stores and overload | 1911 to 1914 |
| 9dc595e5: the clients | 1931 to 1938 |
| 9dc595e5: twelve records of 40,865 requests against the promises | 1941. No saved bid was lost, and no result was wrong |
| 9dc595e5: the operator's tools | 1951 to 1956 |
| 9dc595e5: the board, streams, tokens and closes by the clock | 1961 to 1963 |
| f5b439b7: the mends of loads | 1971 to 1979 |
| those of withdrawals and changes of key | 1981 to 1987 |
| those of refounding | 1991 to 1993 |
| 7c3fc36e: five records of 9,065 requests against the promises | None new. 1941 still showed |
| 7c3fc36e: the operator's tools, with upgrades from 8ac24a05 under load | None |
| 7c3fc36e: of the clients, only variants of one file of postings | None |
| ce1deadd: the mends of sweeps, struck sheets and ids | 2001 to 2003 |

## Mends that no independent test has run

1302 through a power cut, 1307, 1312, 1313, 1330, 1334, 1373, 1408, 1418, 1419, 1425, 1433, 1451, 1458, 1464 to 1466, 1610, 1612, 1622, 1631, 1701 to 1718 but 1711 and 1715, 1723, 1735, 1801, the overload of a worker, and all from 1852 on but 1855, 1856 and 1866.
Of the later mends, none has run 1425, 1445, 1464, 1896, 1903, 1905, 1911, 1941, 1951 to 1956, 1963, or the undoing of 1895 and 1904.
Nor has any run 1420, 1994 or 1995.
Since the circuits changed, only the plain upgrade of `verify/upgrades/rolling.py` has been run, from 8ac24a05 to 7c3fc36e. It saved all 14,078 bids, with and without two liars. `upkeep.py` went through every step twice on three cores, and broke only `timely`. Most planted bugs from 1731 on are only known to apply.

## Leads

- The secrecy of masks through a refounding, a change of roster and a removed device. Equivocating and overdrawing bidders on real processes. Every promise about time.
- Rules with stages under an operator's procedures, stores that fill, and a new folder after thousands of rounds.
- A dry run of a named repeat shows values that the real request ignores.
- A refounding with later keys.
- `verify/market` has no confirming rule, no removed device and no lost round.
- `a_link_that_is_idle_or_is_not_read_stays_on_quic` failed once on a very crowded machine, and its output was not kept.
- `a_bidder_leaves_paused_workers_whose_shard_has_moved` takes 4.8 of its 5 simulated seconds, and has one seed.
- With six operators' stores unmounted, one old result did not come within 70 s, though the seventh had it on disk.
- Beside cheaters that seal twice or replay, a worker's restart of 1.3 s stalls postings for 3 s.
- The page of a restored folder may not show held tokens. An open form for a standing bid may overwrite a colleague's change.
- An empty folder may miss a cancellation that was sent in a void round.
