# Why `five-shards` breaks `timely`

**The problem.** With no fault, this schedule [had late sheets](242-postings-and-groups-under-faults.md): 19% of a round, where the check allows 10%. We guessed that refilling the triples took the cores, and had not shown it.

It squeezes a Tidewater round into 15 s, at 60 ms, on 35 workers. Of its 22,800 sheets, 12,100 are due in the last second. A sheet that is due in the last 65 ms or so cannot be sighted in time on any machine.

**Method.** `verify/history/sheets.py` plays it, and samples each process's time. Release builds, on a machine with 32 logical cores of an AMD EPYC that ran nothing else. Each cell has three runs, in order.

| | late in round 0, % | late in round 1, % | workers' cores, 4 to 1 s before round 1's close | results of rounds 0 and 1, s |
| --- | --- | --- | --- | --- |
| 5a4d5fe7, which needs 54,000 sheets | 38, 35, 32 | none, but saved 7 to 11 s late, after 2 million repeats | 30 | |
| merged | 14, 12, 13 | **53, 52, 52** | 28 | |
| merged, clients on 6 cores of their own | 33, 35, 33 | 29, 35, 33 | 17 to 21 | |
| merged, `--cold` | 7.5, 6.8, 9.8 | 15, 8.2, 8.8 | 11 to 15 | |
| **A. no triples for a burst in the rush** | 18, 8.4, 9.6 | 19, 10.4, 14 | 6 to 11 | 2.1 to 2.7; 1.3 to 1.4 |
| B. A, and the forecast stands still for the last 2 s | 8.9, 6.7, 7.0 | 10.8, 6.9, 8.6 | 12 to 17 | **5.1 to 6.0; 2.3 to 3.9** |
| B, clients on 12 cores of their own | 6.9, 5.6, 5.2 | 5.2, 7.2, 5.1 | 11 to 14 | 5.8 to 6.3; 2.4 to 2.7 |
| A again, with the [mends of overload](bugs/604-no-collapse-under-overload.md) | 21, 12, 32* | 18, 6.5, 37* | 7 to 9 | 1.6 to 2.6; 1.5 |
| C. that, and the table is sorted only from the close on | 13, 33*, 31* | 13, 39*, 26* | 5 to 10 | 1.5 to 2.2; 1.4 |

\* The machine's host kept its cores waiting for 140 to 250 s in these runs.

## What it shows
- **At 5a4d5fe7 it is the collapse under overload** (finding 304). After the merge it is not: there were no repeats, and no close moved.
- **The guess was right for round 1.** From the second round on, workers make a reserve for a burst of five times the load. In a round of 15 s they were still at it at the close, on 28 cores, and the clients
  sent their sheets over a second late. A round of 600 s has made its reserve long before.
- **The rest is the price of a sheet.** The workers take 16 to 17 cores in the last second, with or without triples. That is about 200 µs for each sheet and operator, and the rush is denser still in its last
  tenths. The clients want 5 cores on average, so they fall behind by 30 to 130 ms, and each 10 ms makes about 1% of the round late.

## What we chose
**A.** It costs nothing that we could measure. B gains some 5 points more, still broke the limit in one run of three, and doubles the wait for results, since the triples for half of the bids are then made
after the close. C gains nothing that stands out from the noise. Both are in the history, each just before the commit that takes it back.

**So the check still fails in most runs, and is unchanged.** It will pass when a sheet is cheaper. A has no test but this check.

**Wrong guesses.** That clients on cores of their own would settle it: with 6 they were worse off than when they shared all 32. And that the sort in the last half second was the cause, which fitted the
observation that all late sheets were due in the last 0.55 s.
