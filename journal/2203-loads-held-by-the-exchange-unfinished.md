# Loads that the exchange holds: why they came late

## The problem

A shipper's agent keeps its loads, and posts each of them again in every round. Two folders of one shipper therefore hold two truths.
Bugs 1327, 1354, 1403, 1411, 1802, 1934, 1961 and 2001 all come from that, or from ids that each folder gives out for itself.

## What is built

Commit 3cd3034b has it, and is in this history without its changes. Its entries 2220, 2240 and 2260 give the design and the options.

- The ledger holds each load, lists it in each round until it ends, and refuses a reference whose end the poster has not read.
- A load's secret terms rest with the workers, so the shipper need not be online.
- The agent has one reader and one store. Its ids follow from round, stage and place, so every folder gives the same.
- The page has one view of loads, where it had loads and postings.

It changes 645 files, by +27,149 and −22,493 lines. The agent's source falls from 21,345 lines to 18,604.

## Why it was held back

It changes the ledger, the records, the client, the agent and both pages at once, and no part works without the others. The whole suite has never run on it.

| still needed | state |
| --- | --- |
| The later work of the main line | Not merged. About 17 files conflict. Until then it lacks the mend of leak 2402 |
| `verify/history/agents.py` | Has never passed. In one run three operators did not come back from a pause, for an unknown cause |
| `resting::a_new_version_ends_every_load` | Has never passed |
| The pages | 25 of 29 browser tests passed, and the phone's have not run. Sealed terms are no longer shown |
| The command line | `shipper` and `bidder post` use the agent's routes. The other `bidder` commands do not |
| Changed tests and promises | Several tests became looser, and none has had an independent review |
| Eight planted bugs | Never seen caught |

Two of its goals are missed:

- For 50,000 loads with terms the log grows by 16%, although log and sheets together shrink by 42%. Without terms the log shrinks by 24%. These are encoded bytes.
- A new folder would read a year of news in about half an hour, by arithmetic. A worker reads a piece of 1 MiB for each round, so it needs an index by party. [2262](2262-a-year-of-news.md) has since built that.

## What the first whole run found

It was then merged, and 30 of 3,097 tests failed. These had their cause outside the agent, the commands and the default quotas.

| failure | cause | mend |
| --- | --- | --- |
| Five operators came back a second late after a power cut | A worker's plea is due after 4 s, and left with a report that it sends each second. Which came first went by some milliseconds, so the test's range had already been moved once | The plea is reported at once |
| A bidder dialled workers that stood still for 9 s | A link that had been idle was given up after 8 to 12 s, and any other after 12 to 16. The test had passed by the luck of its seed | While several operators are slow and their machines answer, a link gets one more silence |
| A damaged record went unnoticed for 60 s, and a retired rule kept its sockets | A retired rule with loads has one more round, and the tests counted on two | The tests |
| `resting::a_new_version_ends_every_load` | The simulated bidders knew only one version, and the test's new version dropped a state that its oracle kept. The product was right | The bidders take each round's version, and the state goes on |
| Fourteen tests of the client and of the circuits' hash, the pins and the release reports | They had never been run against the new types | The tests |

`agents.py`, `tidewater.py`, `make faults` and `make market` passed as they were. The three operators that once did not come back from a pause did so this time, and that run's cause is still not known.
The shell that had started it ended during the pause. The kernel then sends `SIGHUP` to a process group that has stopped members, but that would have hit the other four too.

The log's growth is mended in [entry 2220](2220-the-ledger-holds-each-load.md), and what a lost record does to loads in [entry 2241](2241-loads-and-lost-records.md).
